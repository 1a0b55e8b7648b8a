package dev.bobbin.connectors.iceberg.catalog;

import static dev.bobbin.testkit.TestPredicates.compare;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another engine's bounds and partition values can describe a row differently from the value that Bobbin reads. */
class ForeignMetadataTest extends SharedTableFixture {
    @Test
    void ignoresTheBoundsOfDatesInTheJulianCalendar() throws IOException {
        table.updateSchema().addColumn("delivered", Types.DateType.get()).commit();
        long day = LocalDate.of(1, 1, 1).toEpochDay();
        int storedDay = (int) day - 2;
        Path file = root.resolve("legacy.parquet");
        DuckDb.writeParquet(
                file,
                "SELECT DATE '1970-01-01' + (%d) AS delivered".formatted(storedDay),
                "FIELD_IDS {delivered: 3}, KV_METADATA {'org.apache.spark.version': '2.4.8'}");
        Map<Integer, ByteBuffer> bounds = Map.of(3, Conversions.toByteBuffer(Types.DateType.get(), storedDay));
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withMetrics(new Metrics(1L, null, Map.of(3, 1L), Map.of(3, 0L), null, bounds, bounds))
                        .build())
                .commit();

        Table loaded = getTable();
        assertThat(Scans.readRows(catalog, loaded, "delivered")).containsExactly(List.of(Value.of(day)));
        assertThat(countSplits(loaded, compare(Operators.EQUAL, 2, SimpleType.DATE, Value.of(day))))
                .isEqualTo(1);
        Expression otherDays = compare(Operators.NOT_EQUAL, 2, SimpleType.DATE, Value.of(day));
        assertThat(getLakehouse().catalog().beginDeleteFiles("key", loaded, otherDays, null))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"snappy, snappy", "zstd, zstandard"})
    void readsAndWritesCompressedManifests(String codec, String avroName) throws IOException {
        table.updateProperties()
                .set(TableProperties.MANIFEST_COMPRESSION, codec)
                .commit();
        append(ROWS.formatted(0, 2), FIELD_IDS, "");

        getLakehouse().execute(getLakehouse().prepareInsert("t", List.of(List.of(Value.of(2), Value.of("n")))));

        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 1L, 2L);
        table.refresh();
        assertThat(table.currentSnapshot().allManifests(table.io()))
                .hasSize(2)
                .allSatisfy(manifest -> assertThat(Path.of(manifest.path()))
                        .content(StandardCharsets.ISO_8859_1)
                        .contains(avroName));
    }

    @Test
    void doesNotSeparateEqualTextByItsBucket() throws IOException {
        table.updateSpec().addField("part", Expressions.bucket("Name", 8)).commit();
        append(ROWS.formatted(0, 1), FIELD_IDS, "part=1");
        append(ROWS.formatted(0, 1), FIELD_IDS, "part=2");
        Table loaded = getTable();
        assertThat(loaded.listSplits(loaded.getColumns(), Expression.TRUE))
                .extracting(Split::bucket)
                .hasSize(2)
                .containsOnlyNulls();
    }

    /** @param fields the times that the commit has set; without a snapshot, only the first */
    @ParameterizedTest
    @ValueSource(strings = {"last-updated", "last-updated|timestamp"})
    void writesATableWhoseLastCommitIsInTheFuture(String fields) throws IOException {
        append(ROWS.formatted(0, 1), FIELD_IDS, "");
        TableMetadata metadata = ((HasTableOperations) table).operations().refresh();
        Path file = Path.of(IcebergLocations.normalize(metadata.metadataFileLocation()));
        long futureMillis = metadata.lastUpdatedMillis() + TimeUnit.HOURS.toMillis(2);
        Files.writeString(
                file,
                Files.readString(file)
                        .replace("bobbin-checksum", "unused")
                        .replaceAll("(\"(?:%s)-ms\" ?: ?)\\d+".formatted(fields), "$1" + futureMillis));

        Lakehouse.Write insert = getLakehouse().prepareInsert("t", List.of(List.of(Value.of(1), Value.of("n"))));
        assertThat(getLakehouse().commit(insert, Lakehouse.LEADER)).isEqualTo(new CommitResult.Committed(1));
        assertThat(readIds(catalog.findTable(Scans.SESSION, "s", "t", new TableVersion.AsOf(System.currentTimeMillis()))
                        .orElseThrow()))
                .containsExactlyInAnyOrder(0L, 1L);
        Lakehouse lake = getLakehouse();
        lake.execute(Lakehouse.Write.of(lake.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(),
                        "s",
                        "t",
                        new TableAlteration.CreateReference("b", true, null, null, SaveMode.FAIL))));
        lake.execute(lake.writeRows(
                lake.catalog().beginInsert(Lakehouse.createKey(), "s", "t", "b"),
                List.of(List.of(Value.of(2), Value.of("n")))));
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 1L);
        lake.execute(
                lake.prepareRewrite("t", TableDefinition.ofColumns(getTable().getColumns()), getTable()));

        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 1L);
        table.refresh();
        assertThat(table.history())
                .extracting(HistoryEntry::timestampMillis)
                .hasSize(3)
                .isSorted()
                .allMatch(millis -> millis >= futureMillis == fields.contains("timestamp"));
    }
}
