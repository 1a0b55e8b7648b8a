package dev.bobbin.connectors.iceberg.catalog;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.OtherEngineFileIo;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The table {@code s.t} of a catalog that another engine shares. The Iceberg library writes the metadata, and DuckDB the data and delete files. */
abstract class SharedTableFixture {
    static final Schema SCHEMA = new Schema(
            Types.NestedField.optional(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "Name", Types.StringType.get()));
    static final String FIELD_IDS = "{id: 1, name: 2}";
    static final String ROWS = "SELECT i::INTEGER AS id, 'n' || i %% 10 AS name FROM range(%d, %d) r(i)";

    @TempDir
    Path root;

    JdbcCatalog writer;
    org.apache.iceberg.Table table;
    Catalog catalog;
    private int fileCount;

    @BeforeEach
    void createTable() {
        String uri = "jdbc:sqlite:" + root.resolve("catalog.db");
        writer = new JdbcCatalog(_ -> new OtherEngineFileIo(new LocalStorage()), null, true);
        writer.initialize("lake", Map.of("uri", uri, "warehouse", root.toString()));
        table = writer.createTable(TableIdentifier.of("s", "t"), SCHEMA);
        catalog = Lakehouse.connect(Map.of("type", "iceberg-jdbc", "uri", uri, "location", root.toString()))
                .catalog();
    }

    @AfterEach
    void closeWriter() {
        writer.close();
    }

    static int countSplits(Table loaded, Expression filter) {
        return loaded.listSplits(loaded.getColumns(), filter).size();
    }

    Table getVersion(String reference) {
        return catalog.findTable(Scans.SESSION, "s", "t", new TableVersion.Reference(reference))
                .orElseThrow();
    }

    Lakehouse getLakehouse() {
        return new Lakehouse((WritableCatalog) catalog);
    }

    Table getTable() {
        return Scans.getTable(catalog, "s", "t");
    }

    List<Long> readIds(Table loaded) {
        return Scans.readRows(catalog, loaded, "id").stream()
                .map(row -> ((Value.LongValue) row.getFirst()).value())
                .toList();
    }

    Path writeFile(String query, String fieldIds) throws IOException {
        Path file = root.resolve("file-" + fileCount++ + ".parquet");
        DuckDb.writeParquet(
                file, query, "ROW_GROUP_SIZE 4096" + (fieldIds.equals("{}") ? "" : ", FIELD_IDS " + fieldIds));
        return file;
    }

    DataFile append(String query, String fieldIds, String partitionPath) throws IOException {
        Path file = writeFile(query, fieldIds);
        LocalStorage storage = new LocalStorage();
        List<ParquetFooter.RowGroup> groups = new FooterCache()
                .getFooter(storage, storage.describeFile(file.toString()))
                .rowGroups();
        DataFile data = DataFiles.builder(table.spec())
                .withPath("file:" + file)
                .withPartitionPath(partitionPath)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(groups.stream()
                        .mapToLong(ParquetFooter.RowGroup::rowCount)
                        .sum())
                .withSplitOffsets(
                        groups.stream().map(ParquetFooter.RowGroup::getOffset).toList())
                .build();
        table.newAppend().appendFile(data).commit();
        return data;
    }

    static FileMetadata.Builder describeDeletes(Path file) throws IOException {
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file));
    }
}
