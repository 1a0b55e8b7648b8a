package dev.bobbin.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.thread.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreRepairTest {
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(3);
    private static final int PAGE_BYTES = 4096;
    private static final int HISTORY_ROW_COUNT = 300;
    private static final String READ_HISTORY = "SELECT summary_json FROM query_history";

    @TempDir
    private Path directory;

    private Database openDatabase() {
        return Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())));
    }

    private static List<String> queryStrings(Database database, String sql) {
        return database.query(sql, row -> row.getString(1));
    }

    @BeforeEach
    void fillStore() {
        try (Database database = openDatabase()) {
            database.update("INSERT INTO cluster_definition VALUES ('c1', 'definition')");
            database.update("UPDATE routing_rules SET rules_json = 'rules'");
            for (String queryId : List.of("z", "deleted", "a", "dispatched")) {
                database.update("INSERT INTO queued_query (query_id, query_json) VALUES (?, '{}')", queryId);
            }
            database.update("DELETE FROM queued_query WHERE query_id = 'deleted'");
            database.update("UPDATE queued_query SET outcome_millis = 1 WHERE query_id = 'dispatched'");
            database.update("INSERT INTO pending_cancellation VALUES ('canceled', '/page', '')");
            database.updateAll(
                    "INSERT INTO query_history VALUES (?, 'c1', 'alice', '', 0, 'FINISHED', 0, ?, NULL)",
                    IntStream.range(0, HISTORY_ROW_COUNT)
                            .mapToObj(index -> new Object[] {
                                "q" + index, "summary%03d".formatted(index).repeat(100)
                            })
                            .toList());
        }
    }

    private static void assertHasAcknowledgedRows(Database database) {
        assertThat(queryStrings(database, "SELECT definition_json FROM cluster_definition"))
                .containsExactly("definition");
        assertThat(queryStrings(database, "SELECT rules_json FROM routing_rules"))
                .containsExactly("rules");
        assertThat(queryStrings(
                        database,
                        "SELECT query_id FROM queued_query WHERE outcome_millis IS NULL ORDER BY position_number"))
                .containsExactly("z", "a");
        assertThat(queryStrings(database, "SELECT query_id FROM pending_cancellation"))
                .containsExactly("canceled");
    }

    @ParameterizedTest
    @CsvSource({
        "store.sqlite, 0",
        "store.sqlite, 1",
        "store.sqlite, 1000",
        "store.sqlite, 20480",
        "store-replica.sqlite, 1000"
    })
    void repairsATruncatedFileAtTheStart(String fileName, int sizeBytes) throws IOException {
        Path file = directory.resolve(fileName);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), sizeBytes));
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
            assertThat(database.update("DELETE FROM pending_cancellation")).isEqualTo(1);
        }
    }

    @Test
    @Timeout(120)
    void repairsAPageWhileRunningAndKeepsTheRestOfTheHistory() throws IOException {
        Path file = directory.resolve(EmbeddedStore.FILE_NAME);
        byte[] content = Files.readAllBytes(file);
        int pageOffset = Bytes.indexOf(content, "summary150".getBytes(UTF_8)) / PAGE_BYTES * PAGE_BYTES;
        Arrays.fill(content, pageOffset, pageOffset + PAGE_BYTES, (byte) 0);
        Files.write(file, content);

        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
            // This read finds the damage, and is repeated after the repair.
            assertThat(directory).isDirectoryNotContaining("glob:**/store.sqlite.corrupt-*");
            assertThat(queryStrings(database, READ_HISTORY))
                    .hasSizeBetween(HISTORY_ROW_COUNT - 5, HISTORY_ROW_COUNT - 1);
            assertHasAcknowledgedRows(database);
        }
        assertThat(directory).isDirectoryContaining("glob:**/store.sqlite.corrupt-*");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "store.sqlite | UPDATE cluster_definition SET definition_json = 'damaged'",
                "store.sqlite | DELETE FROM pending_cancellation",
                "store-replica.sqlite | UPDATE replica_routing_rules SET rules_json = 'damaged'"
            })
    void damageUnderARunningGatewayIsNeitherServedNorReported(String fileName, String damageSql) throws SQLException {
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
            try (Connection connection =
                            DriverManager.getConnection(EmbeddedStore.formatUrl(directory.resolve(fileName)));
                    Statement statement = connection.createStatement()) {
                statement.execute(damageSql);
            }
            assertThat(database.update("UPDATE routing_rules SET rules_json = 'rules'"))
                    .isEqualTo(1);
            assertHasAcknowledgedRows(database);
        }
    }

    @Test
    void anInsertDoesNotOverwriteTheCopyOfALostRow() throws SQLException {
        try (Database database = openDatabase()) {
            try (Connection connection = DriverManager.getConnection(getStoreUrl());
                    Statement statement = connection.createStatement()) {
                statement.execute("DELETE FROM pending_cancellation");
            }
            database.update("INSERT INTO pending_cancellation VALUES ('new', '/page', '')");
            assertThat(queryStrings(database, "SELECT query_id FROM pending_cancellation"))
                    .containsExactlyInAnyOrder("canceled", "new");
        }
    }

    @Test
    void completesARepairThatWasInterruptedBetweenItsRenames() throws IOException {
        Files.move(directory.resolve(EmbeddedStore.FILE_NAME), directory.resolve(StoreRepair.REBUILT_FILE_NAME));
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
        }
    }

    @Test
    void rebuildsAMissingStore() throws IOException {
        Files.delete(directory.resolve(EmbeddedStore.FILE_NAME));
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
        }
    }

    @Test
    void rebuildsAMissingStoreThatASharingGatewayHasRecreated() throws IOException {
        Path file = directory.resolve(EmbeddedStore.FILE_NAME);
        Files.delete(file);
        try (Database database = new Database(EmbeddedStore.formatUrl(file), "", "")) {
            assertThat(queryStrings(database, READ_HISTORY)).isEmpty();
        }
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
        }
    }

    @Test
    void movesAStoreOfWhichOnlyTheReplicaExists(@TempDir Path target) throws IOException {
        Files.delete(directory.resolve(EmbeddedStore.FILE_NAME));
        EmbeddedStore.moveStore(directory, target, Configuration.of(Map.of()));
        directory = target;
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "store.sqlite-wal | INSERT INTO cluster_definition VALUES ('c2', '{}') | c1 c2",
                "store.sqlite-wal | UPDATE cluster_definition SET cluster_id = 'c2' | c2",
                "store.sqlite-wal | DELETE FROM cluster_definition | ''",
                "store-replica.sqlite-wal | DELETE FROM cluster_definition | ''"
            })
    void keepsAWriteWhoseLogIsDamagedAfterAKill(String logName, String sql, String expectedIds, @TempDir Path snapshot)
            throws IOException {
        try (Database database = openDatabase()) {
            database.update(sql);
            for (String fileName : List.of(EmbeddedStore.FILE_NAME, StoreReplica.FILE_NAME)) {
                copyFiles(directory, snapshot, fileName, fileName + "-wal");
            }
        }
        directory = snapshot;
        byte[] log = Files.readAllBytes(directory.resolve(logName));
        Arrays.fill(log, 0, PAGE_BYTES, (byte) 0);
        Files.write(directory.resolve(logName), log);
        try (Database database = openDatabase()) {
            assertThat(String.join(" ", queryStrings(database, "SELECT cluster_id FROM cluster_definition ORDER BY 1")))
                    .isEqualTo(expectedIds);
            assertThat(queryStrings(database, READ_HISTORY)).hasSize(HISTORY_ROW_COUNT);
        }
    }

    @ParameterizedTest
    @CsvSource({"store.sqlite", "store-replica.sqlite"})
    void repairsAValueThatIsNoLongerJson(String fileName) throws IOException {
        assertRepairsValue(fileName, (byte) 0);
    }

    @ParameterizedTest
    @CsvSource({"store.sqlite", "store-replica.sqlite"})
    void repairsAValueThatIsStillJson(String fileName) throws IOException {
        assertRepairsValue(fileName, (byte) 'x');
    }

    @ParameterizedTest
    @CsvSource({"routing_rules", "cluster_definition", "sqlite_autoindex_queued_query_1"})
    void repairsAZeroedSector(String name) throws IOException {
        int pageEnd;
        try (Database database = openDatabase()) {
            pageEnd = PAGE_BYTES
                    * database.query("SELECT rootpage FROM sqlite_schema WHERE name = ?", row -> row.getInt(1), name)
                            .getFirst();
        }
        Path file = directory.resolve(EmbeddedStore.FILE_NAME);
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, pageEnd - 512, pageEnd, (byte) 0);
        Files.write(file, content);
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
            assertThat(queryStrings(database, "SELECT query_json FROM queued_query WHERE query_id = 'a'"))
                    .containsExactly("{}");
        }
    }

    @ParameterizedTest
    @CsvSource({"store.sqlite, 18", "store.sqlite, 47", "store-replica.sqlite, 18", "store-replica.sqlite, 47"})
    void repairsAFormatVersionInTheHeader(String fileName, int offset) throws IOException {
        byte[] content = Files.readAllBytes(directory.resolve(fileName));
        content[offset] = 100;
        Files.write(directory.resolve(fileName), content);
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
            assertThat(database.update("DELETE FROM pending_cancellation")).isEqualTo(1);
        }
    }

    @Test
    void anUpdateDoesNotCopyADamagedRowToTheReplica() throws SQLException {
        try (Database database = openDatabase()) {
            damageQueuedQuery();
            var _ = catchThrowable(() -> database.update("UPDATE queued_query SET claim_owner = 'gateway'"));
            awaitRepairedQuery(database);
        }
    }

    @Test
    void repairsARowOfAFileThatTwoGatewaysHaveOpen() throws SQLException {
        Configuration configuration = Configuration.of(
                Map.of("node.data-directory", directory.toString(), "gateway.store.url", getStoreUrl()));
        try (Database first = Database.open(configuration);
                Database second = Database.open(configuration)) {
            assertHasAcknowledgedRows(first);
            assertHasAcknowledgedRows(second);
            damageQueuedQuery();
            awaitRepairedQuery(first);
            Polling.requireWithin(
                    REPAIR_TIMEOUT,
                    "the second gateway writes",
                    () -> catchThrowable(() -> second.update("UPDATE routing_rules SET rules_json = 'new'")) == null);
            awaitValue(first, "SELECT rules_json FROM routing_rules", "new");
        }
    }

    private String getStoreUrl() {
        return EmbeddedStore.formatUrl(directory.resolve(EmbeddedStore.FILE_NAME));
    }

    /** A connection without the triggers changes neither the checksum nor the replica. */
    private void damageQueuedQuery() throws SQLException {
        try (Connection connection = DriverManager.getConnection(getStoreUrl());
                Statement statement = connection.createStatement()) {
            statement.execute("UPDATE queued_query SET query_json = '[]' WHERE query_id = 'a'");
        }
    }

    private static void awaitRepairedQuery(Database database) {
        awaitValue(database, "SELECT query_json FROM queued_query WHERE query_id = 'a'", "{}");
    }

    private static void awaitValue(Database database, String sql, String expected) {
        Polling.requireWithin(REPAIR_TIMEOUT, sql + " returns " + expected, () -> {
            try {
                return queryStrings(database, sql).equals(List.of(expected));
            } catch (StoreUnavailableException e) {
                return false;
            }
        });
    }

    private void assertRepairsValue(String fileName, byte replacement) throws IOException {
        String json = "{\"routingGroup\":\"reporting\"}";
        try (Database database = openDatabase()) {
            database.update("UPDATE cluster_definition SET definition_json = ?", json);
        }
        byte[] content = Files.readAllBytes(directory.resolve(fileName));
        int offset = Bytes.indexOf(content, "reporting".getBytes(UTF_8));
        Arrays.fill(content, offset, offset + 8, replacement);
        Files.write(directory.resolve(fileName), content);
        try (Database database = openDatabase()) {
            assertThat(queryStrings(database, "SELECT definition_json FROM cluster_definition"))
                    .containsExactly(json);
        }
    }

    @ParameterizedTest
    @CsvSource({"store.sqlite", "store.sqlite store-replica.sqlite"})
    void opensARestoredBackup(String fileNames, @TempDir Path backup) throws IOException {
        copyFiles(directory, backup, fileNames.split(" "));
        try (Database database = openDatabase()) {
            database.update("DELETE FROM cluster_definition");
        }
        Files.delete(directory.resolve(StoreReplica.FILE_NAME));
        copyFiles(backup, directory, fileNames.split(" "));
        try (Database database = openDatabase()) {
            assertHasAcknowledgedRows(database);
        }
    }

    @Test
    void opensTheStoreOfAnOlderReleaseAndArchivesTheReplica() throws IOException, SQLException {
        Path file = directory.resolve(EmbeddedStore.FILE_NAME);
        String url = EmbeddedStore.formatUrl(file);
        Files.delete(file);
        EmbeddedStore.initializeFile(file);
        Database.configureMigrations(url)
                .dataSource(url, "", "")
                .target("5")
                .load()
                .migrate();
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO cluster_definition VALUES ('restored', '{}')");
        }
        try (Database database = openDatabase()) {
            assertThat(queryStrings(database, "SELECT cluster_id FROM cluster_definition"))
                    .containsExactly("restored");
        }
        assertThat(directory).isDirectoryContaining("glob:**/store-replica.sqlite.replaced-*");
    }

    @Test
    void aStoreThatWasMovedAwayFromACorruptReplicaStartsEmpty() throws IOException {
        Files.delete(directory.resolve(EmbeddedStore.FILE_NAME));
        Files.writeString(directory.resolve(StoreReplica.FILE_NAME), "corrupt".repeat(1000));
        try (Database database = openDatabase()) {
            assertThat(queryStrings(database, "SELECT query_id FROM queued_query"))
                    .isEmpty();
        }
        assertThat(directory).isDirectoryContaining("glob:**/store-replica.sqlite.replaced-*");
    }

    private static void copyFiles(Path source, Path target, String... fileNames) throws IOException {
        for (String fileName : fileNames) {
            Files.copy(source.resolve(fileName), target.resolve(fileName), StandardCopyOption.REPLACE_EXISTING);
        }
    }
}
