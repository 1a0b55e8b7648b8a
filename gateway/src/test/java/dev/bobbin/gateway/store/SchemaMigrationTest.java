package dev.bobbin.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.routing.Settings;
import dev.bobbin.gateway.routing.SettingsStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaMigrationTest {
    @Test
    void dropsTheTablesThatARestoredDumpHasLeft(@TempDir Path directory) throws SQLException {
        EmbeddedStore.loadNativeLibrary(directory);
        String url = EmbeddedStore.formatUrl(directory.resolve(EmbeddedStore.FILE_NAME));
        Database.configureMigrations(url)
                .dataSource(url, "", "")
                .target("5")
                .load()
                .migrate();
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE pending_start AS SELECT 'stale' AS query_id");
            statement.execute("CREATE TABLE gateway_registration AS SELECT 'stale' AS gateway_id");
        }
        try (Database database = new Database(url, "", "")) {
            assertThat(database.query(
                            "SELECT name FROM sqlite_schema WHERE name = 'pending_start'", row -> row.getString(1)))
                    .isEmpty();
        }
    }

    /** The README beside the released files lists their content. */
    @ParameterizedTest
    @CsvSource({
        "0.2.0, store.sqlite, false",
        "0.3.0, store.sqlite, false",
        "0.3.0, store-replica.sqlite, false",
        "0.3.0, store.sqlite store-replica.sqlite, false",
        "0.3.0, store.sqlite store-replica.sqlite, true"
    })
    void opensAReleasedStoreWhole(String release, String fileNames, boolean shared, @TempDir Path directory)
            throws IOException {
        for (String fileName : Splitter.on(' ').split(fileNames)) {
            try (InputStream input = new GZIPInputStream(
                    Files.newInputStream(Path.of("src/test/resources/golden", release, fileName + ".gz")))) {
                Files.copy(input, directory.resolve(fileName));
            }
        }
        Map<String, String> properties = new HashMap<>(Map.of("node.data-directory", directory.toString()));
        if (shared) {
            properties.put("gateway.store.url", EmbeddedStore.formatUrl(directory.resolve(EmbeddedStore.FILE_NAME)));
        }

        for (int start = 0; start < 2; start++) {
            try (Database database = Database.open(Configuration.of(properties))) {
                Settings settings = new SettingsStore(database).load();
                assertThat(settings.rules().findUserLimit("alice")).hasValue(3);
                assertThat(settings.clusters()).singleElement().matches(ClusterDefinition::isDraining);
                QueueStore queue = new QueueStore(database);
                assertThat(queue.listWaiting())
                        .allMatch(queryId -> queue.claim(queryId, Duration.ofHours(-1)))
                        .extracting(queryId ->
                                queue.find(queryId).orElseThrow().statement().sql())
                        .containsExactly("SELECT 'first'", "SELECT 'second'");
                assertThat(database.query("SELECT query_id FROM pending_cancellation", row -> row.getString(1)))
                        .containsExactly("canceled_c1");
                if (fileNames.startsWith(EmbeddedStore.FILE_NAME)) {
                    QueryId queryId = database.query(
                                    "SELECT query_id FROM query_history", row -> new QueryId(row.getString(1)))
                            .getFirst();
                    assertThat(new HistoryStore(database)
                                    .find(queryId)
                                    .orElseThrow()
                                    .sql())
                            .isEqualTo("SELECT 'canceled'");
                }
            }
        }
        if (fileNames.startsWith(EmbeddedStore.FILE_NAME)) {
            assertThat(directory).isDirectoryNotContaining("glob:**.{corrupt,replaced}-*");
        }
    }
}
