package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.View;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.file.PathUtils;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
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
        assertExpiryReportsAMissingClaim(copy);
        copy.execute(copy.prepareDrop("t"));
        copy.execute(Write.of(copy.catalog().beginDropView(Lakehouse.createKey(), "s", "v")));

        assertRows("t", 0, 4);
        assertThat(second.catalog().findView("s", "v")).isPresent();
    }

    @Test
    void aCopyDeletesTheFilesInItsOwnLocation() throws IOException {
        Lakehouse copy = connectToCopy("other");
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 2)));
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.REPLACE, createRows(0, 1)));
        copy.execute(Write.of(copy.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "u", Long.MAX_VALUE, 1)));
        assertThat(Lakehouse.listFiles(root.resolve("other"), ".parquet")).hasSize(1);

        copy.execute(copy.prepareDrop("u"));
        copy.execute(copy.prepareDrop("t"));
        replaceAndDropView(copy);

        assertThat(Lakehouse.listFiles(root.resolve("other/s"), "")).isEmpty();
        assertRows("t", 0, 4);
    }

    /** The original's table moves to a catalog that no cluster has, so that only the record's origin protects its files. */
    @Test
    void theOwnerNeitherCollectsNorUndoesTheDropOfACopy() throws IOException {
        Lakehouse copy = connectToCopy("warehouse");
        copy.execute(copy.prepareDrop("t"));
        useCatalogAsOtherEngine(other -> other.dropTable(TableIdentifier.of("s", "t"), false));

        first.collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        assertThat(first.listGarbage()).singleElement().asString().contains("a cluster without a claim");
        assertRejected(
                () -> first.catalog().beginUndropTable(Lakehouse.createKey(), "s", "t"),
                StandardErrorCode.TABLE_NOT_FOUND);
    }

    @Test
    void aPurgeOfTheGarbageOfACopyKeepsTheOriginalsTable() throws IOException {
        Lakehouse copy = connectToCopy("warehouse");
        first.execute(first.prepareInsert("t", createRows(4, 5)));
        copy.execute(copy.prepareDelete("t", Expression.TRUE));
        assertExpiryReportsAMissingClaim(copy);
        copy.execute(copy.prepareDrop("t"));

        assertThat(first.purgeGarbage("t")).isNotEmpty();

        assertRows("t", 0, 5);
        assertThat(first.listGarbage()).isEmpty();
    }

    @Test
    void aPurgeOfTheDropsOfBothLeavesNoFile() throws IOException {
        Lakehouse copy = connectToCopy("warehouse");
        copy.execute(copy.prepareDrop("t"));
        properties.put("garbage-retention", "7d");
        Lakehouse original = Lakehouse.connect(properties);
        original.execute(original.prepareDrop("t"));

        assertThat(original.purgeGarbage("t")).isEmpty();

        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    @Test
    void aCopyWhoseLocationIsALinkIntoTheOriginalsKeepsTheFiles() throws IOException {
        Files.createSymbolicLink(root.resolve("link"), warehouse.resolve("s"));

        assertDropKeepsFiles(connectToCopy("link"));
    }

    @Test
    void aCopyKeepsTheOriginalsFilesInItsOwnLocationAfterAReplacement() throws Exception {
        first.execute(prepareView("v", "TABLE t", SaveMode.FAIL));
        Lakehouse copy = connectToCopy("warehouse");

        copy.execute(copy.prepareCreate("t", DEFINITION, SaveMode.REPLACE, createRows(0, 1)));
        assertExpiryReportsAMissingClaim(copy);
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
        assertExpiryReportsAMissingClaim(copy);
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
    void aCopyWithoutALocationKeepsTheOriginalsFiles() throws IOException {
        Path database = Files.copy(root.resolve("catalog.db"), root.resolve("copy.db"));

        assertDropKeepsFiles(Lakehouse.connectCluster("c1-2", Map.of("type", type, "uri", "jdbc:sqlite:" + database)));
    }

    @Test
    void aCopyDeletesItsOwnFilesWithoutAMountOfTheOriginal() throws IOException {
        Lakehouse copy = connectToCopy("other");
        copy.execute(copy.prepareDrop("t"));
        Files.move(warehouse, root.resolve("unmounted"));
        copy.execute(copy.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));

        copy.execute(copy.prepareDrop("u"));

        assertThat(Lakehouse.listFiles(root.resolve("other/s"), "")).isEmpty();
    }

    @Test
    void aCloneWithAnotherLocationKeepsTheOriginalsFiles() throws IOException {
        assertDropKeepsFiles(connectToClone("other"));
    }

    @Test
    void aCloneWithTheSameLocationKeepsTheOriginalsFiles() throws IOException {
        assertDropKeepsFiles(connectToClone("warehouse"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyAtTheOriginalsAddressHasNoClaim(boolean drops) throws IOException {
        Path database = root.resolve("catalog.db");
        Path original = Files.move(database, root.resolve("original.db"));
        Files.copy(original, database);
        Lakehouse clone = Lakehouse.connectCluster(Lakehouse.OWNER, properties);
        clone.execute(clone.prepareDelete("t", Expression.TRUE));
        Write write = drops
                ? clone.prepareDrop("t")
                : Write.of(clone.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "t", Long.MAX_VALUE, 1));

        assertThat(clone.commit(write, Lakehouse.LEADER)).asString().contains("has not claimed", "may be a copy");

        clone.collectGarbage();
        assertThat(clone.listGarbage()).singleElement().asString().contains("may be a copy");
        assertRejected(() -> clone.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        Files.move(original, database, StandardCopyOption.REPLACE_EXISTING);
        first.collectGarbage();
        assertRows("t", 0, 4);
        assertThat(first.listGarbage()).isEmpty();
    }

    /** The file keeps its inode, as a copy of PostgreSQL's data directory keeps its ID on the original's IP address and port. */
    @Test
    @ExpectedFailure("copied-database-deletes-original")
    void aCopyWithTheOriginalsDatabaseIdKeepsTheOriginalsFiles() throws IOException {
        Path database = root.resolve("catalog.db");
        byte[] originalContent = Files.readAllBytes(database);

        first.execute(first.prepareDrop("t"));
        Files.write(database, originalContent);

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    /** The copy's own entries are all newer than the original's receipt, as they are after the deletion of old entries. */
    @Test
    void aCopyOfAnEmptyLedgerKeepsTheOriginalsFiles() throws Exception {
        Path database = root.resolve("catalog.db");
        executeUpdate("DELETE FROM bobbin_commits");
        IcebergConnector.removeReceipts(Lakehouse.toConfiguration(properties), "lake");
        byte[] copy = Files.readAllBytes(database);
        first.createSchema("later");
        Files.write(database, copy);
        second.commit(second.prepareDrop("t"), Lakehouse.LEADER);
        executeUpdate("UPDATE bobbin_commits SET committed_at = datetime('now', '+1 day')");

        second.collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    /** A clone of a machine's memory has the cluster's token and the database's ID. The original commits nothing after the cloning. */
    @Test
    void theOriginalStopsACloneThatHasItsIdentity() throws IOException {
        Path database = root.resolve("catalog.db");
        byte[] original = Files.readAllBytes(database);
        commitAndCleanUp(second.prepareDrop("t"));
        byte[] clone = Files.readAllBytes(database);

        Files.write(database, original);
        properties.put("garbage-retention", "7d");
        Lakehouse.connect(properties).collectGarbage();
        Files.write(database, clone);
        second.collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        assertThat(second.listGarbage()).singleElement().asString().contains("lacks a commit");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRemovalOfOldLedgerRowsIsNoDivergence(boolean commitsAfterwards) throws Exception {
        commitAndCleanUp(first.prepareDrop("t"));
        executeUpdate("DELETE FROM bobbin_commits");
        if (commitsAfterwards) {
            first.createSchema("later");
        }

        first.collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    /** The other cluster removes the listed receipt and its row, whose ledger entry an operator has deleted. */
    @Test
    void aReceiptThatIsReplacedAfterItsListingIsNoDivergence() throws Exception {
        commitAndCleanUp(first.prepareDrop("t"));
        executeUpdate("DELETE FROM bobbin_commits");
        AtomicBoolean isReplaced = new AtomicBoolean();
        FileStorage storage = Reflection.newProxy(FileStorage.class, (_, method, arguments) -> {
            Object result = invokeLocalStorage(method, arguments);
            if (method.getName().equals("listAllFiles")
                    && arguments[0].toString().contains("/.receipts/")
                    && !isReplaced.getAndSet(true)) {
                commitAndCleanUp(prepareView("v", "SELECT 1", SaveMode.FAIL));
            }
            return result;
        });

        connectWith(storage, new RetentionClock(InstantSource.system(), Ticker.systemTicker(), Duration.ZERO), () -> {})
                .collectGarbage();

        assertThat(isReplaced).isTrue();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void receiptsThatCannotBeDeletedStopNoCollector() throws Exception {
        Lakehouse writer =
                connectWithFailures("deleteFiles.*/\\.receipts/.*", "delete", new AccessDeniedException("file"));
        writer.createSchema("a");
        writer.createSchema("b");
        executeUpdate("DELETE FROM bobbin_commits");

        first.execute(first.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
        assertThat(new LocalStorage().listAllFiles(warehouse + "/.bobbin-garbage/.receipts"))
                .hasSize(1);
    }

    private void commitAndCleanUp(Write write) {
        second.commit(write, Lakehouse.LEADER);
        second.catalog().cleanUp(write.handle(), List.of(), true);
    }

    private void executeUpdate(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(properties.get("uri"));
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        }
    }

    /** The clone even has the original's cluster identity. */
    @Test
    void aCloneOfTheWholeDeploymentKeepsTheOriginalsFiles() throws IOException {
        properties.put("uri", "jdbc:sqlite:" + Files.copy(root.resolve("catalog.db"), root.resolve("copy.db")));
        Lakehouse clone = Lakehouse.connectCluster(Lakehouse.OWNER, properties);

        clone.execute(clone.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void aDumpKeepsTheFilesOfAnOriginalThatStillRunsTheSecondRelease() throws IOException {
        PathUtils.deleteDirectory(warehouse.resolve(StorageClaims.DIRECTORY_NAME));

        assertDropKeepsFiles(connectToCopy("warehouse"));
    }

    @Test
    void aDumpKeepsTheFilesOfAnOriginalWithNoTableInItsLocation() throws Exception {
        PathUtils.deleteDirectory(warehouse.resolve(StorageClaims.DIRECTORY_NAME));
        Lakehouse copy = connectToCopy("other");
        connect(root.resolve("catalog.db"), "empty").createSchema("upgraded");

        assertDropKeepsFiles(copy);
    }

    @Test
    void aPurgeFailsWhileTheDirectoryOfItsTableIsNotMounted() throws IOException {
        properties.put("location", Files.createDirectory(root.resolve("other")).toString());
        Lakehouse moved = Lakehouse.connect(properties);
        moved.commit(moved.prepareDrop("t"), Lakehouse.LEADER);
        Path unmounted = Files.move(warehouse, root.resolve("unmounted"));

        assertRejected(() -> moved.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);

        Files.move(unmounted, warehouse);
        moved.purgeGarbage("t");
        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    @Test
    void theOwnerDeletesFilesAfterAMoveOfItsDatabaseAndANewClaim() throws IOException {
        Path database = Files.copy(root.resolve("catalog.db"), root.resolve("moved.db"));
        Path location = Files.createDirectory(root.resolve("other"));
        Lakehouse moved = Lakehouse.connect(
                Map.of("type", type, "uri", "jdbc:sqlite:" + database, "location", location.toString()));

        moved.execute(moved.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        Lakehouse.claimDirectory(Lakehouse.OWNER, warehouse);
        moved.collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, "")).isEmpty();
    }

    /** @param isImported whether another table keeps the expired files, after their record is gone */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPurgeDoesNotTakeExpiredFilesForAnOpenWriteAfterTheLedgerIsPruned(boolean isImported) throws Exception {
        properties.putAll(Map.of("garbage-retention", "7d", "iceberg.add-files-procedure.enabled", "true"));
        Lakehouse lake = Lakehouse.connect(properties);
        Path location = warehouse.resolve("s/named");
        lake.execute(lake.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), null, location.toString()),
                SaveMode.FAIL,
                createRows(0, 1)));
        Path file = Lakehouse.listFiles(location, ".parquet").getFirst();
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(10)));
        try (Connection connection = DriverManager.getConnection(properties.get("uri"));
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("DELETE FROM bobbin_commits");
        }
        IcebergConnector.removeReceipts(Lakehouse.toConfiguration(properties), "lake");
        if (isImported) {
            lake.execute(lake.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
            lake.execute(
                    lake.prepareCall("add_files", "flat", Map.of("location", file.toString(), "format", "PARQUET")));
        }
        lake.execute(lake.prepareDelete("u", Expression.TRUE));
        lake.execute(Write.of(lake.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "u", Long.MAX_VALUE, 1)));
        if (!isImported) {
            lake.execute(lake.prepareDrop("u"));
        }

        lake.purgeGarbage("u");

        assertThat(Files.exists(file)).isEqualTo(isImported);
    }

    private static void replaceAndDropView(Lakehouse lake) {
        for (String sql : List.of("SELECT 1", "SELECT 2")) {
            View view = new View(sql, COLUMNS, null, null, null, null, Map.of());
            lake.execute(
                    Write.of(lake.catalog().beginCreateView(Lakehouse.createKey(), "s", "v", view, SaveMode.REPLACE)));
        }
        lake.execute(Write.of(lake.catalog().beginDropView(Lakehouse.createKey(), "s", "v")));
    }

    private static void assertExpiryReportsAMissingClaim(Lakehouse copy) {
        Write expiry =
                Write.of(copy.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "t", Long.MAX_VALUE, 1));
        assertThat(copy.commit(expiry, Lakehouse.LEADER)).asString().contains("has not claimed");
        copy.execute(expiry);
    }

    private void assertDropKeepsFiles(Lakehouse copy) throws IOException {
        List<Path> files = Lakehouse.listFiles(warehouse, "");

        copy.execute(copy.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        assertThat(Lakehouse.listFiles(warehouse, "")).containsAll(files);
    }

    /** A clone on another machine has the original's bytes and path, so the original's file substitutes for it. */
    private Lakehouse connectToClone(String location) throws IOException {
        return connect(root.resolve("catalog.db"), location);
    }

    private Lakehouse connectToCopy(String location) throws IOException {
        return connect(Files.copy(root.resolve("catalog.db"), root.resolve("copy.db")), location);
    }

    /** Starts a cluster with the original's name and a log of its own. The first one with the location {@code other} claims it. */
    private Lakehouse connect(Path database, String location) throws IOException {
        String cluster = "c1-" + Lakehouse.createKey();
        Path directory = root.resolve(location);
        if (location.equals("other") && Files.notExists(directory)) {
            Lakehouse.claimDirectory(cluster, directory);
        }
        return Lakehouse.connectCluster(
                cluster,
                Map.of(
                        "type",
                        type,
                        "uri",
                        "jdbc:sqlite:" + database,
                        "location",
                        Files.createDirectories(directory).toString()));
    }
}
