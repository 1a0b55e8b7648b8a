package dev.bobbin.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.delta.planning.DeltaCache;
import dev.bobbin.connectors.delta.planning.DeltaLog;
import dev.bobbin.connectors.delta.planning.DeltaTable;
import dev.bobbin.connectors.delta.schema.DeltaTypes;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.FooterReservation;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaCatalogTest {
    private TestDeltaTable table;
    private Catalog catalog;

    @BeforeEach
    void createCatalog(@TempDir Path root) throws IOException {
        table = new TestDeltaTable(root.resolve("a b%20#"));
        catalog = table.createCatalog();
    }

    private List<List<Value>> readRows() {
        return Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"));
    }

    private long countRows(TableVersion version) {
        return catalog.findTable(Scans.SESSION, "s", "t", version).orElseThrow().getRowCount();
    }

    @Test
    void seesEachCommitAndARecreatedTable() throws IOException {
        table.setSchema("long").commitVersion(0);
        assertThat(readRows()).isEmpty();
        TableHandle first = Scans.getTable(catalog, "s", "t").getHandle();
        Path added = table.addFile("a +.parquet", "", "SELECT 1 AS value").commitVersion(1);
        assertThat(readRows()).containsExactly(List.of(Value.of(1), Value.NULL));
        assertThat(Scans.getTable(catalog, "s", "t").getHandle()).isNotEqualTo(first);
        Path removed = table.addAction("remove", Map.of("path", "a%20+.parquet", "dataChange", true))
                .commitVersion(2);
        assertThat(readRows()).isEmpty();
        Files.delete(removed);
        Files.delete(added);
        table.setSchema("string")
                .addFile("b.parquet", "7", "SELECT 'x' AS value")
                .commitVersion(0);
        assertThat(readRows()).containsExactly(List.of(Value.of("x"), Value.of(7)));
    }

    @Test
    void versionThatIsCommittedAgainAfterARestoreHasAnotherHandle() throws IOException {
        table.setSchema("long").commitVersion(0);
        Path undone = table.addFile("a.parquet", "1", "SELECT 999 AS value").commitVersion(1);
        TableHandle first = Scans.getTable(catalog, "s", "t").getHandle();
        assertThat(Scans.getTable(table.createCatalog(), "s", "t").getHandle()).isEqualTo(first);

        Files.delete(undone);
        table.addFile("corrected.parquet", "1", "SELECT 2 AS value").commitVersion(1);

        assertThat(Scans.getTable(catalog, "s", "t").getHandle()).isNotEqualTo(first);
    }

    @Test
    void readsTheAbsolutePathsOfAShallowClone() throws IOException {
        Path file = table.resolveFile("other.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS value", "");
        table.setSchema("long")
                .addReference(file.toUri().toString(), Files.size(file), "2", "")
                .commitVersion(0);
        assertThat(readRows()).containsExactly(List.of(Value.of(1), Value.of(2)));
    }

    @ParameterizedTest
    @CsvSource({"timestamp_ntz, 1970-01-02, 86400000000", "date, +10000-01-01, 2932897", "date, -0001-12-31, -719529"})
    void readsWidenedDatesAndSignedYearsAsPartitionValues(String type, String text, long expected) throws IOException {
        table.setPartitionType(type)
                .setSchema("long", "timestampNtz")
                .addFile("a.parquet", text, "SELECT 1 AS value")
                .commitVersion(0);
        assertThat(readRows()).containsExactly(List.of(Value.of(1), Value.of(expected)));
    }

    @Test
    void findsVersionsByNumberAndByTime() throws IOException {
        Files.setLastModifiedTime(table.setSchema("long").commitVersion(0), FileTime.fromMillis(1000));
        Files.setLastModifiedTime(
                table.addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(1), FileTime.fromMillis(2000));
        assertThat(LongStream.of(1000, 1999, 2000, 9000).map(millis -> countRows(new TableVersion.AsOf(millis))))
                .containsExactly(0L, 0L, 1L, 1L);
        assertThat(countRows(new TableVersion.SnapshotId(0))).isZero();
        assertThatThrownBy(() -> countRows(new TableVersion.AsOf(999)))
                .isInstanceOf(BobbinException.class)
                .hasMessageContaining("earliest");
        assertThatThrownBy(() -> countRows(new TableVersion.SnapshotId(2))).hasMessageContaining("has no version 2");
    }

    @ParameterizedTest
    @CsvSource({
        "long, futureFeature, futureFeature",
        "long, catalogManaged, catalogManaged",
        "variant, variantType, variant"
    })
    void refusesAnUnsupportedFeatureByName(String type, String feature, String expected) throws IOException {
        table.setSchema(type, feature).commitVersion(0);
        assertThatThrownBy(this::readRows)
                .hasMessageContaining(expected)
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().hasCode(StandardErrorCode.NOT_SUPPORTED))
                                .isTrue());
    }

    @Test
    void aDamagedLogOrAMissingFileIsAnError() throws IOException {
        table.setSchema("long").commitVersion(0);
        Path commit = table.addReference("absent.parquet", 99, "1", "").commitVersion(1);
        table.addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(2);
        assertThatThrownBy(this::readRows).hasMessageContaining("absent.parquet does not exist");
        for (String content : List.of("{\"add\": {\"path\"", "")) {
            Files.writeString(commit, content);
            assertThatThrownBy(this::readRows).hasMessageContaining("Cannot read the Delta table");
        }
        Files.delete(commit);
        assertThatThrownBy(this::readRows).hasMessageContaining("Cannot read the Delta table");
    }

    /** The files are too many for their footers to be read, and do not exist, so only the log can prune them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long | 1 | 5 | 5 | 6
            decimal(5,2) | 1.10 | 1.25 | 1.25 | 1.26
            date | "2020-01-01" | "2020-01-02" | 2020-01-01 | 2019-12-31
            string | "ab" | "cd" | cd-truncated | d
            string | "ab" | "cd\uFFFD" | cd😀 | aa
            timestamp | "2020-01-01T02:00:00.000+02:00" | "2020-01-01T02:00:00.000+02:00" | 2020-01-01 00:00:00.000999 | 2020-01-01 02:00:00""")
    void prunesByTheStatisticsInTheLog(String type, String minimum, String maximum, String inside, String outside)
            throws IOException {
        table.setSchema(type).addReference("without-statistics", 99, "1", "");
        String statistics = """
                {"numRecords": 9, "minValues": {"Value": %s}, "maxValues": {"Value": %s}, "nullCount": {"Value": 0}}""".formatted(minimum, maximum);
        IntStream.range(0, 2000).forEach(index -> table.addReference("file-" + index, 99, "1", statistics));
        table.commitVersion(0);
        Table all = Scans.getTable(catalog, "s", "t");
        Type valueType = all.getColumns().getFirst().type();
        Function<String, Expression> createFilter = text -> TestPredicates.compare(
                Operators.EQUAL,
                0,
                valueType,
                DeltaTypes.parseValue(valueType, text).orElseThrow());
        assertThat(all.listSplits(all.getColumns(), createFilter.apply(inside))).hasSize(2001);
        assertThat(all.listSplits(all.getColumns(), createFilter.apply(outside)))
                .hasSize(1);
        assertThat(all.applyFilter(new Pushdown.Selection(all.getColumns(), createFilter.apply(outside)))
                        .orElseThrow()
                        .table()
                        .listSplits(List.of(), Expression.TRUE))
                .hasSize(1);
    }

    @Test
    void aLogThatLostItsLatestVersionIsAnError() throws IOException {
        table.setSchema("long").commitVersion(0);
        assertThat(readRows()).isEmpty();
        Files.writeString(table.resolveFile("_delta_log/_last_checkpoint"), "{\"version\": 1}");

        assertThatThrownBy(this::readRows).hasMessageContainingAll("ends at version 0", "_last_checkpoint");
        assertThat(countRows(new TableVersion.SnapshotId(0))).isZero();
    }

    @Test
    void aCommitAfterTheListingIsNoError() throws IOException {
        table.setSchema("long").commitVersion(0);
        Files.writeString(table.resolveFile("_delta_log/_last_checkpoint"), "{\"version\": 1}");
        DeltaLog log = DeltaLog.findLog(
                        new LocalStorage(), table.resolveFile("").toString())
                .orElseThrow();
        table.addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(1);

        assertThat(DeltaTable.load(new DeltaCache(), new FooterCache(), log, null)
                        .getRowCount())
                .isZero();
    }

    @Test
    void verifiesTheFilesAgainstTheChecksumFile() throws IOException {
        table.setSchema("long").addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(0);
        long sizeBytes = Files.size(table.resolveFile("a.parquet"));
        Path checksum = table.resolveFile("_delta_log/00000000000000000000.crc");
        String template = "{\"numFiles\": %d, \"tableSizeBytes\": %d}";
        for (String content : List.of(template.formatted(1, sizeBytes), "{\"numFi", "")) {
            Files.writeString(checksum, content);
            assertThat(readRows()).hasSize(1);
        }
        for (String content : List.of(template.formatted(2, sizeBytes), template.formatted(1, 10 * sizeBytes))) {
            Files.writeString(checksum, content);
            assertThatThrownBy(this::readRows).hasMessageContaining("00000000000000000000.crc records");
        }
    }

    @Test
    void countsTheRemovedFilesThatKernelHolds() throws IOException {
        table.setSchema("long").commitVersion(0);
        String name = "x".repeat(10_000);
        for (int index = 0; index <= FooterReservation.LIMIT_BYTES / 32 / name.length(); index++) {
            table.addAction("remove", Map.of("path", name + index, "dataChange", true));
        }
        table.commitVersion(1);
        try (FooterReservation otherLoads = new FooterReservation()) {
            otherLoads.reserveBytes(FooterReservation.LIMIT_BYTES / 32 * 31, "other tables");
            assertThatThrownBy(this::readRows).hasMessageContaining("a third of the coordinator's heap");
        }
        assertThat(readRows()).isEmpty();
    }

    /** The vector has the positions 3, 4, 7, 11, 18 and 29. */
    @Test
    void appliesAnInlineDeletionVector() throws IOException {
        DuckDb.writeParquet(table.resolveFile("a.parquet"), "SELECT i AS value FROM range(30) t(i)", "");
        table.setSchema("long", "deletionVectors")
                .addAction(
                        "add",
                        Map.of(
                                "path",
                                "a.parquet",
                                "size",
                                Files.size(table.resolveFile("a.parquet")),
                                "partitionValues",
                                Map.of("day", "1"),
                                "modificationTime",
                                0,
                                "dataChange",
                                true,
                                "deletionVector",
                                Map.of(
                                        "storageType",
                                        "i",
                                        "pathOrInlineDv",
                                        "^Bg9^0rr910000000000iXQKl0rr91000f55c8Xg0@@D72lkbi5=-{L",
                                        "sizeInBytes",
                                        44,
                                        "cardinality",
                                        6)))
                .commitVersion(0);
        assertThat(readRows())
                .hasSize(24)
                .doesNotContain(List.of(Value.of(3), Value.of(1)), List.of(Value.of(29), Value.of(1)));
    }

    @Test
    void aFileThatWasOverwrittenAfterPlanningReadItsFooterIsAnError() throws IOException {
        table.setSchema("long").addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(0);
        Table planned = Scans.getTable(catalog, "s", "t");
        assertThat(Scans.readRows(catalog, planned)).hasSize(1);
        DuckDb.writeParquet(table.resolveFile("a.parquet"), "SELECT 2 AS value", "");

        assertThatThrownBy(() -> Scans.readRows(catalog, planned)).hasMessageContaining("a.parquet was overwritten");
        assertThat(readRows()).containsExactly(List.of(Value.of(2), Value.of(1)));
    }

    /** Spark's legacy time parser policy wrote these bounds for the values. */
    @ParameterizedTest
    @CsvSource({
        "timestamp, 1849-12-31T16:07:02.000-08:00, 1850-01-01T00:00:00Z",
        "date, 1582-10-15, 1582-10-10",
        "date, 0006-01-01, -0005-01-01"
    })
    void doesNotPruneByTheEarlyBoundsOfALegacyCalendar(String type, String bound, String value) throws IOException {
        table.setSchema(type);
        String statistics =
                "{\"minValues\": {\"Value\": \"%1$s\"}, \"maxValues\": {\"Value\": \"%1$s\"}}".formatted(bound);
        IntStream.range(0, 2001).forEach(index -> table.addReference("file-" + index, 99, "1", statistics));
        table.commitVersion(0);
        Table all = Scans.getTable(catalog, "s", "t");
        Type valueType = all.getColumns().getFirst().type();
        Expression filter = TestPredicates.compare(
                Operators.EQUAL,
                0,
                valueType,
                DeltaTypes.parseValue(valueType, value).orElseThrow());
        assertThat(all.listSplits(all.getColumns(), filter).size()).isEqualTo(2001);
    }

    @Test
    void aVersionIsNeverEarlierThanItsPredecessor() throws IOException {
        Files.setLastModifiedTime(table.setSchema("long").commitVersion(0), FileTime.fromMillis(1000));
        Files.setLastModifiedTime(
                table.addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(1), FileTime.fromMillis(5000));
        Files.setLastModifiedTime(
                table.addFile("b.parquet", "1", "SELECT 2 AS value").commitVersion(2), FileTime.fromMillis(2000));
        assertThat(LongStream.of(1999, 3000, 5000, 5001, 9000).map(millis -> countRows(new TableVersion.AsOf(millis))))
                .containsExactly(0L, 0L, 1L, 2L, 2L);
    }

    @Test
    void readsThePartitionValueThatDeltalakeWritesForInfinity() throws IOException {
        table.setPartitionType("double")
                .setSchema("long")
                .addFile("a.parquet", "-inf", "SELECT 1 AS value")
                .commitVersion(0);
        assertThat(readRows()).containsExactly(List.of(Value.of(1), Value.of(Double.NEGATIVE_INFINITY)));
    }

    @Test
    void findsAPartitionValueWhoseKeyHasAnotherLetterCase() throws IOException {
        Path commit = table.setSchema("long")
                .addFile("a.parquet", "7", "SELECT 1 AS value")
                .commitVersion(0);
        Files.writeString(commit, Files.readString(commit).replace("{\"day\":", "{\"DAY\":"));
        assertThat(readRows()).containsExactly(List.of(Value.of(1), Value.of(7)));
    }

    @Test
    void doesNotPruneByTheFooterOfAnOverwrittenFile() throws IOException {
        table.setSchema("long").addFile("a.parquet", "1", "SELECT 1 AS value").commitVersion(0);
        assertThat(readRows()).hasSize(1);
        DuckDb.writeParquet(table.resolveFile("a.parquet"), "SELECT 2 AS value", "");

        Table loaded = Scans.getTable(catalog, "s", "t");
        Expression filter = TestPredicates.compare(Operators.EQUAL, 0, SimpleType.BIGINT, Value.of(2));
        assertThat(loaded.listSplits(loaded.getColumns(), filter)).hasSize(1);
    }
}
