package dev.bobbin.connectors.hive;

import com.google.common.base.Splitter;
import dev.bobbin.connectors.hive.planning.FileSetCache;
import dev.bobbin.connectors.hive.planning.HiveContext;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.metastore.HiveMetastore;
import dev.bobbin.metastore.KeyConstraint;
import dev.bobbin.metastore.MetastoreColumn;
import dev.bobbin.metastore.MetastorePartition;
import dev.bobbin.metastore.MetastoreStorage;
import dev.bobbin.metastore.MetastoreTable;
import dev.bobbin.metastore.StoredSize;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Holds the one table {@code s.t}, whose partition key is {@code day}. */
final class FakeMetastore implements HiveMetastore {
    private static final String TEXT_INPUT = "org.apache.hadoop.mapred.TextInputFormat";
    static final List<String> PARQUET = List.of(
            "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat",
            "org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe");
    static final List<String> ORC =
            List.of("org.apache.hadoop.hive.ql.io.orc.OrcInputFormat", "org.apache.hadoop.hive.ql.io.orc.OrcSerde");
    static final List<String> TEXT = List.of(TEXT_INPUT, "org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe");
    static final List<String> CSV = List.of(TEXT_INPUT, "org.apache.hadoop.hive.serde2.OpenCSVSerde");
    static final List<String> JSON = List.of(TEXT_INPUT, "org.apache.hive.hcatalog.data.JsonSerDe");

    final Map<String, String> parameters = new HashMap<>();
    final Map<String, String> settings = new HashMap<>();
    final Map<String, String> serdeParameters = new HashMap<>(Map.of("field.delim", ","));
    String viewText = "";
    String keyType = "int";
    private final Path root;
    private final MetastoreStorage storage;
    private final List<MetastorePartition> partitions = new ArrayList<>();

    /**
     * @param format an input format and a SerDe
     * @param columns such as {@code a int; b string}
     */
    FakeMetastore(Path root, List<String> format, String columns) {
        this.root = root;
        storage = createStorage(root, format, columns);
    }

    /** Returns the new directory of the partition. Its value is its number, from 1. */
    Path addPartition(List<String> format, String columns, Map<String, String> partitionParameters) throws IOException {
        return addPartition(String.valueOf(partitions.size() + 1), format, columns, partitionParameters);
    }

    Path addPartition(String value, List<String> format, String columns, Map<String, String> partitionParameters)
            throws IOException {
        Path directory = Files.createDirectory(root.resolve(value));
        partitions.add(MetastorePartition.create(
                List.of(value), createStorage(directory, format, columns), partitionParameters));
        return directory;
    }

    void addPartitionAt(String location) {
        partitions.add(new MetastorePartition(
                List.of(String.valueOf(partitions.size() + 1)), location, storage, new StoredSize(0, 0)));
    }

    /** Returns the rows of the table as text. */
    String readRows(String... columns) {
        Catalog catalog = createCatalog();
        return Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), columns)
                .toString()
                .replaceAll("\\w+Value\\[value=([^]]*)]", "$1")
                .replace("NullValue[]", "NULL");
    }

    Catalog createCatalog() {
        return createCatalog(new LocalStorage());
    }

    Catalog createCatalog(FileStorage files) {
        Map<String, String> properties = new HashMap<>();
        settings.forEach((key, value) -> properties.put("catalog.hive." + key, value));
        FooterCache footers = new FooterCache();
        return new HiveCatalog(
                "hive",
                new HiveContext(
                        this,
                        files,
                        HiveConnector.createOptions(new CatalogConfig("hive", Configuration.of(properties))),
                        new FileSetCache(footers)),
                footers);
    }

    private MetastoreStorage createStorage(Path directory, List<String> format, String columns) {
        return new MetastoreStorage(
                Splitter.on("; ").withKeyValueSeparator(' ').split(columns).entrySet().stream()
                        .map(column -> new MetastoreColumn(column.getKey(), column.getValue(), null))
                        .toList(),
                "file:" + directory,
                format.getFirst(),
                format.getLast(),
                serdeParameters,
                List.of(),
                -1);
    }

    @Override
    public List<String> listDatabases() {
        return List.of("s");
    }

    @Override
    public List<String> listNames(String database, boolean selectsViews) {
        return findTable(database, "t")
                .filter(table -> table.isView() == selectsViews)
                .map(MetastoreTable::name)
                .stream()
                .toList();
    }

    @Override
    public List<MetastoreTable> listTables(String database) {
        return findTable(database, "t").stream().toList();
    }

    @Override
    public Optional<MetastoreTable> findTable(String database, String name) {
        return Optional.of(new MetastoreTable(
                        "s",
                        "t",
                        viewText.isEmpty() ? "EXTERNAL_TABLE" : MetastoreTable.VIEW_TYPE,
                        "owner",
                        storage,
                        List.of(new MetastoreColumn("day", keyType, null)),
                        parameters,
                        viewText))
                .filter(_ -> database.equals("s") && name.equals("t"));
    }

    @Override
    public List<MetastorePartition> listPartitions(
            MetastoreTable table, List<KeyConstraint> constraints, Predicate<List<String>> filter, int maxCount) {
        return partitions.stream()
                .filter(partition -> filter.test(partition.values()))
                .limit(maxCount)
                .toList();
    }

    @Override
    public Optional<Long> findDistinctCount(MetastoreTable table, String column) {
        return Optional.empty();
    }
}
