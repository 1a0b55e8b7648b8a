package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.View;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The database of a JDBC catalog is copied without the files of its tables. */
class CopiedDatabaseTest extends CatalogFixture {
    CopiedDatabaseTest() {
        super("iceberg-jdbc");
    }

    @ParameterizedTest
    @ValueSource(strings = {"warehouse", "other", ".", "warehouse/s"})
    void aCopyKeepsTheOriginalsFiles(String location) throws IOException {
        first.execute(prepareView("v", "TABLE t", SaveMode.FAIL));
        Lakehouse copy = connectToCopy(location);

        copy.execute(copy.prepareDelete("t", Expression.TRUE));
        assertExpiryReportsACopy(copy);
        copy.execute(copy.prepareDrop("t"));
        copy.execute(Write.of(copy.catalog().beginDropView(Lakehouse.createKey(), "s", "v")));

        assertRows("t", 0, 4);
        assertThat(second.catalog().findView("s", "v")).isPresent();
    }

    @Test
    void aCopyDeletesTheFilesInItsOwnLocation() throws IOException {
        Lakehouse copy = connectToCopy("other");
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));

        copy.execute(copy.prepareDrop("u"));
        copy.execute(copy.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(root.resolve("other"), "")).isEmpty();
        assertRows("t", 0, 4);
    }

    @Test
    void aCopyWhoseLocationIsALinkIntoTheOriginalsKeepsTheFiles() throws IOException {
        Files.createSymbolicLink(root.resolve("link"), warehouse.resolve("s"));

        assertDropKeepsFiles(connectToCopy("link"));
    }

    @Test
    void aCopyKeepsTheOriginalsTableInItsOwnLocation() throws Exception {
        assertDropKeepsFiles(connectToCopyAboveTheTables());
    }

    @Test
    void aCopyKeepsTheOriginalsFilesInItsOwnLocationAfterAReplacement() throws Exception {
        first.execute(prepareView("v", "TABLE t", SaveMode.FAIL));
        Lakehouse copy = connectToCopyAboveTheTables();

        copy.execute(copy.prepareCreate("t", DEFINITION, SaveMode.REPLACE, createRows(0, 1)));
        assertExpiryReportsACopy(copy);
        copy.execute(copy.prepareDrop("t"));
        replaceAndDropView(copy);

        assertRows("t", 0, 4);
        assertThat(second.catalog().findView("s", "v")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy.db", "catalog.db"})
    void aCopyOrCloneKeepsTheOriginalsFilesOfARelocatedTable(String fileName) throws IOException {
        Files.copy(root.resolve("catalog.db"), root.resolve("copy.db"));
        Lakehouse copy = connect(root.resolve(fileName), "other");
        try (JdbcCatalog other = openAsOtherEngine("lake", root.resolve(fileName))) {
            other.loadTable(TableIdentifier.of("s", "t"))
                    .updateLocation()
                    .setLocation(root.resolve("other/s/t").toString())
                    .commit();
        }

        copy.execute(copy.prepareDelete("t", Expression.TRUE));
        assertExpiryReportsACopy(copy);
        assertDropKeepsFiles(copy);
    }

    @Test
    void aCopyOfACopyKeepsThatOnesFiles() throws IOException {
        Lakehouse copy = connectToCopy("other");
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        Lakehouse secondCopy = connect(Files.copy(root.resolve("copy.db"), root.resolve("second.db")), "other");

        secondCopy.execute(secondCopy.prepareDrop("u"));

        assertThat(Lakehouse.listFiles(root.resolve("other"), ".parquet")).hasSize(1);
    }

    @Test
    void aDumpErasesTheTablesAndViewsThatItHasCreated() throws Exception {
        var _ = upgradeAfterDump();
        Lakehouse copy = connect(root.resolve("copy.db"), "other");
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 2)));
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.REPLACE, createRows(0, 1)));

        copy.execute(Write.of(copy.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "u", Long.MAX_VALUE, 1)));
        assertThat(Lakehouse.listFiles(root.resolve("other"), ".parquet")).hasSize(1);

        copy.execute(copy.prepareDrop("u"));
        replaceAndDropView(copy);
        assertThat(Lakehouse.listFiles(root.resolve("other"), "")).isEmpty();
    }

    @Test
    void aCopyWithoutALocationKeepsTheOriginalsFiles() throws IOException {
        Path database = Files.copy(root.resolve("catalog.db"), root.resolve("copy.db"));

        assertDropKeepsFiles(Lakehouse.connect(Map.of("type", type, "uri", "jdbc:sqlite:" + database)));
    }

    @Test
    void aCopyDeletesItsOwnFilesWithoutAMountOfTheOriginal() throws IOException {
        Lakehouse copy = connectToCopy("other");
        copy.execute(copy.prepareDrop("t"));
        Files.move(warehouse, root.resolve("unmounted"));
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));

        copy.execute(copy.prepareDrop("u"));

        assertThat(Lakehouse.listFiles(root.resolve("other"), "")).isEmpty();
    }

    @Test
    void aCopyWithoutTheOriginalsRowDeletesFiles() throws Exception {
        Lakehouse copy = connectToCopy("warehouse");
        executeUpdate("copy.db", "DELETE FROM bobbin_origins");

        copy.execute(copy.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    @Test
    void theNextCommitReplacesADeletedRow() throws Exception {
        executeUpdate("catalog.db", "DELETE FROM bobbin_origins");
        first.createSchema("later");

        assertDropKeepsFiles(connectToCopy("other"));
    }

    /** The statement is that of docs/catalogs.md. */
    @ParameterizedTest
    @ValueSource(strings = {"warehouse", "other"})
    void aDumpBeforeTheFirstCommitOfAMovedDatabaseKeepsItsFiles(String location) throws Exception {
        Lakehouse moved = connectToCopy(location);
        executeUpdate(
                "copy.db",
                "UPDATE bobbin_origins SET database_id = '', address = '%s', location = '%s' WHERE catalog_name = 'lake'"
                        .formatted(root.resolve("copy.db"), root.resolve(location)));

        assertDropKeepsFiles(connect(Files.copy(root.resolve("copy.db"), root.resolve("dump.db")), location));

        moved.execute(moved.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    @Test
    void aCloneWithAnotherLocationKeepsTheOriginalsFiles() throws IOException {
        assertDropKeepsFiles(connectToClone("other"));
    }

    @Test
    @ExpectedFailure("copied-database-deletes-original")
    void aCloneWithTheSameLocationKeepsTheOriginalsFiles() throws IOException {
        assertDropKeepsFiles(connectToClone("warehouse"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"warehouse", "other"})
    void aDumpOfTheSecondReleaseKeepsTheFilesOfAnUpgradedOriginal(String location) throws Exception {
        Lakehouse original = upgradeAfterDump();

        assertDropKeepsFiles(connect(root.resolve("copy.db"), location));

        original.execute(original.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void aDumpOfTheSecondReleaseKeepsTheFilesWithoutASharedLedgerRow() throws Exception {
        var _ = upgradeAfterDump();
        executeUpdate("copy.db", "DELETE FROM bobbin_commits");

        assertDropKeepsFiles(connect(root.resolve("copy.db"), "other"));
    }

    @Test
    void aDumpOfTheSecondReleaseKeepsTheTableOfAnotherEngine() throws Exception {
        first.execute(first.prepareDrop("t"));
        useCatalogAsOtherEngine(other -> other.buildTable(
                        TableIdentifier.of("s", "t"),
                        new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())))
                .withLocation(warehouse.resolve("spark/s.db/t").toString())
                .create());
        executeUpdate("catalog.db", "DELETE FROM bobbin_commits");
        Lakehouse original = upgradeAfterDump();
        Lakehouse copy = connect(root.resolve("copy.db"), "other");

        copy.execute(copy.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".metadata.json")).hasSize(1);
        original.execute(original.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".metadata.json")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"warehouse", "warehouse/staging"})
    void anUnrelatedCatalogWithTheSameNameDeletesItsFilesAfterAnUpgrade(String location) throws Exception {
        var _ = upgradeAfterDump();
        Lakehouse unrelated = connect(root.resolve("unrelated.db"), location);
        unrelated.createSchema("s");
        unrelated.execute(unrelated.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        executeUpdate("unrelated.db", "DROP TABLE bobbin_origins");

        unrelated.execute(unrelated.prepareDrop("u"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void aDumpOfTheSecondReleaseDeletesFilesWithoutTheOriginalsRow() throws Exception {
        var _ = upgradeAfterDump();
        Lakehouse copy = connect(root.resolve("copy.db"), "warehouse");
        copy.createSchema("restored");
        executeUpdate("copy.db", "DELETE FROM bobbin_origins");

        copy.execute(copy.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    @ExpectedFailure("copied-database-deletes-original")
    void aDumpKeepsTheFilesOfAnOriginalThatStillRunsTheSecondRelease() throws Exception {
        executeUpdate("catalog.db", "DROP TABLE bobbin_origins");

        assertDropKeepsFiles(connectToCopy("warehouse"));
    }

    @Test
    void aDumpWithTheSameLocationKeepsTheFilesWithoutASharedLedgerRow() throws Exception {
        var _ = upgradeAfterDump();
        executeUpdate("copy.db", "DELETE FROM bobbin_commits");

        assertDropKeepsFiles(connect(root.resolve("copy.db"), "warehouse"));
    }

    @Test
    @ExpectedFailure("old-dump-misses-origin-marker")
    void aDumpKeepsTheFilesOfAnOriginalWithNoTableInItsLocation() throws Exception {
        executeUpdate("catalog.db", "DROP TABLE bobbin_origins");
        Lakehouse copy = connectToCopy("other");
        connect(root.resolve("catalog.db"), "empty").createSchema("upgraded");

        assertDropKeepsFiles(copy);
    }

    /** This is the previous test with the two databases exchanged. */
    @Test
    void anOriginalWithNoTableInItsLocationDeletesFilesAfterTheUpgradeOfItsDump() throws Exception {
        executeUpdate("catalog.db", "DROP TABLE bobbin_origins");
        connectToCopy("empty").createSchema("upgraded");
        Lakehouse original = connect(root.resolve("catalog.db"), "other");

        original.execute(original.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void theOriginalWithANewLocationDeletesFilesWithoutItsEarlierRow() throws Exception {
        executeUpdate("catalog.db", "DELETE FROM bobbin_origins");
        Lakehouse original = connect(root.resolve("catalog.db"), "other");

        original.execute(original.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    @Test
    void theOriginalWithANewLocationReportsKeptFilesUntilItsRowIsDeleted() throws Exception {
        Lakehouse original = connect(root.resolve("catalog.db"), "other");
        original.execute(original.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        assertThat(Lakehouse.listFiles(root.resolve("other"), ".parquet")).hasSize(1);
        original.execute(original.prepareDrop("u"));
        assertThat(Lakehouse.listFiles(root.resolve("other"), "")).isEmpty();

        original.execute(original.prepareDelete("t", Expression.TRUE));
        assertExpiryReportsACopy(original);

        executeUpdate("catalog.db", "DELETE FROM bobbin_origins");
        original.execute(original.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    private static void replaceAndDropView(Lakehouse lake) {
        for (String sql : List.of("SELECT 1", "SELECT 2")) {
            View view = new View(sql, COLUMNS, null, null, null, null, Map.of());
            lake.execute(
                    Write.of(lake.catalog().beginCreateView(Lakehouse.createKey(), "s", "v", view, SaveMode.REPLACE)));
        }
        lake.execute(Write.of(lake.catalog().beginDropView(Lakehouse.createKey(), "s", "v")));
    }

    /** The original gets another location, and the copy the one that holds the tables. */
    private Lakehouse connectToCopyAboveTheTables() throws IOException, SQLException {
        executeUpdate("catalog.db", "DELETE FROM bobbin_origins");
        connect(root.resolve("catalog.db"), "empty").createSchema("recorded");
        return connectToCopy("warehouse");
    }

    private static void assertExpiryReportsACopy(Lakehouse copy) {
        Write expiry =
                Write.of(copy.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "t", Long.MAX_VALUE, 1));
        assertThat(copy.commit(expiry, Lakehouse.LEADER)).asString().contains("database is a copy");
        copy.execute(expiry);
    }

    /** Copies the database as release 0.2.0 leaves it to {@code copy.db}, and returns the original after its next commit. */
    private Lakehouse upgradeAfterDump() throws IOException, SQLException {
        executeUpdate("catalog.db", "DROP TABLE bobbin_origins");
        Files.copy(root.resolve("catalog.db"), root.resolve("copy.db"));
        Lakehouse original = Lakehouse.connect(properties);
        original.createSchema("upgraded");
        return original;
    }

    private void assertDropKeepsFiles(Lakehouse copy) throws IOException {
        List<Path> files = Lakehouse.listFiles(warehouse, "");

        copy.execute(copy.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        assertThat(Lakehouse.listFiles(warehouse, "")).containsAll(files);
    }

    private void executeUpdate(String fileName, String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + root.resolve(fileName));
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        }
    }

    /** A clone on another machine has the original's bytes and path, so the original's file substitutes for it. */
    private Lakehouse connectToClone(String location) throws IOException {
        return connect(root.resolve("catalog.db"), location);
    }

    private Lakehouse connectToCopy(String location) throws IOException {
        return connect(Files.copy(root.resolve("catalog.db"), root.resolve("copy.db")), location);
    }

    private Lakehouse connect(Path database, String location) throws IOException {
        return Lakehouse.connect(Map.of(
                "type",
                type,
                "uri",
                "jdbc:sqlite:" + database,
                "location",
                Files.createDirectories(root.resolve(location)).toString()));
    }
}
