package dev.bobbin.gateway.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
    private static final String INSERT = "INSERT INTO cluster_definition VALUES (?, ?)";

    private Path directory;
    private Configuration configuration;

    @AutoClose
    private Database database;

    @BeforeEach
    void openDatabase(@TempDir Path root) {
        directory = root.resolve("a b?c=%41#;");
        configuration = Configuration.of(Map.of("node.data-directory", directory.toString()));
        database = Database.open(configuration);
    }

    private long queryLong(String sql) {
        return database.query(sql, row -> row.getLong(1)).getFirst();
    }

    /** Returns the size of each database in the directory, including its log and shared memory files. */
    private Map<String, Long> measureDatabaseBytes() {
        return Stream.of(directory.toFile().listFiles())
                .collect(groupingBy(file -> file.getName().replaceFirst("-(wal|shm)$", ""), summingLong(File::length)));
    }

    @Test
    void syncsEachCommitToPrivateFiles() throws IOException {
        database.update(INSERT, "c1", "{}");
        assertThat(queryLong("PRAGMA synchronous")).isEqualTo(2);
        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder(
                        "store.sqlite",
                        "store.sqlite-wal",
                        "store.sqlite-shm",
                        "store-replica.sqlite",
                        "store-replica.sqlite-wal",
                        "store-replica.sqlite-shm");
        for (File file : directory.toFile().listFiles()) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file.toPath())))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void aCorruptFileWithoutAReplicaOpensAsAnUnavailableStoreAndIsNotChanged() throws IOException {
        database.close();
        Files.delete(directory.resolve(StoreReplica.FILE_NAME));
        Path file = directory.resolve(EmbeddedStore.FILE_NAME);
        byte[] truncated = Arrays.copyOf(Files.readAllBytes(file), 1000);
        byte[] withWrongHeader = Files.readAllBytes(file);
        withWrongHeader[0] ^= 1;
        for (byte[] content : List.of(truncated, withWrongHeader)) {
            Files.write(file, content);
            try (Database corrupt = Database.open(configuration)) {
                assertThatThrownBy(() -> corrupt.update(INSERT, "c1", "{}"))
                        .isInstanceOf(StoreUnavailableException.class);
            }
            assertThat(file).hasBinaryContent(content);
        }
    }

    @Test
    void freesTheSpaceOfDeletedRows() {
        database.updateAll(
                INSERT,
                IntStream.range(0, 30)
                        .mapToObj(index -> new Object[] {"c" + index, "x".repeat(1 << 20)})
                        .toList());
        assertThat(measureDatabaseBytes())
                .containsOnlyKeys(EmbeddedStore.FILE_NAME, StoreReplica.FILE_NAME)
                .allSatisfy((fileName, sizeBytes) ->
                        assertThat(sizeBytes).as(fileName).isGreaterThan(30 << 20));
        database.update("DELETE FROM cluster_definition");
        for (int index = 0; index < 10; index++) {
            database.update(
                    "UPDATE routing_rules SET rules_json = ?",
                    Integer.toString(index).repeat(1 << 19));
        }
        assertThat(measureDatabaseBytes())
                .containsOnlyKeys(EmbeddedStore.FILE_NAME, StoreReplica.FILE_NAME)
                .allSatisfy((fileName, sizeBytes) ->
                        assertThat(sizeBytes).as(fileName).isLessThan(6 << 20));
    }

    @Test
    void rollsBackAFailedBatch() {
        assertThatThrownBy(() ->
                        database.updateAll(INSERT, List.of(new Object[] {"c1", "{}"}, new Object[] {"c1", "{}"})))
                .isInstanceOf(StoreUnavailableException.class);
        database.update(INSERT, "c2", "{}");
        try (Database other = Database.open(configuration)) {
            assertThat(other.query("SELECT cluster_id FROM cluster_definition", row -> row.getString(1)))
                    .containsExactly("c2");
        }
    }

    /** {@code OR ROLLBACK} ends the transaction inside SQLite, as a full disk does. */
    @Test
    void commitsBatchesAfterSqliteEndedATransaction() {
        assertThatThrownBy(() -> database.updateAll(
                        INSERT.replace("INSERT", "INSERT OR ROLLBACK"),
                        List.of(new Object[] {"c1", "{}"}, new Object[] {"c1", "{}"})))
                .isInstanceOf(StoreUnavailableException.class);
        database.updateAll(INSERT, List.of(new Object[] {"c2", "{}"}, new Object[] {"c3", "{}"}));
        assertThat(queryLong("SELECT count(*) FROM cluster_definition")).isEqualTo(2);
    }

    @Test
    void readsWhileAnotherGatewayHoldsTheWriteLock() throws SQLException {
        database.update(INSERT, "c1", "{}");
        try (Connection other =
                        DriverManager.getConnection(EmbeddedStore.formatUrl(directory.resolve("store.sqlite")));
                Statement statement = other.createStatement()) {
            statement.execute("BEGIN EXCLUSIVE");
            assertThat(queryLong("SELECT count(*) FROM cluster_definition")).isEqualTo(1);
        }
    }

    @Test
    void refusesNewerSchema() {
        database.update(
                "INSERT INTO flyway_schema_history VALUES (99, '99', 'later', 'SQL', 'V99__later.sql', 0, '', '2030-01-01 00:00:00.000', 0, 1)");
        assertThatThrownBy(() -> Database.open(configuration)).hasMessageContaining("schema version 99");
    }
}
