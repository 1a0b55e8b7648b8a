package dev.bobbin.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.bobbin.core.config.Configuration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
                    "INSERT INTO query_history VALUES (?, 'c1', 'alice', '', 0, 'FINISHED', 0, ?)",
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
    @CsvSource({"store.sqlite, 0", "store.sqlite, 1000", "store.sqlite, 20480", "store-replica.sqlite, 1000"})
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
    void repairsAPageWhileRunningAndKeepsTheRestOfTheHistory() throws IOException, InterruptedException {
        Path file = directory.resolve(EmbeddedStore.FILE_NAME);
        byte[] content = Files.readAllBytes(file);
        int pageOffset = Bytes.indexOf(content, "summary150".getBytes(UTF_8)) / PAGE_BYTES * PAGE_BYTES;
        Arrays.fill(content, pageOffset, pageOffset + PAGE_BYTES, (byte) 0);
        Files.write(file, content);

        try (Database database = openDatabase()) {
            assertThatThrownBy(() -> queryStrings(database, READ_HISTORY))
                    .isInstanceOf(StoreUnavailableException.class);
            while (!isHistoryReadable(database)) {
                Thread.sleep(10);
            }
            assertHasAcknowledgedRows(database);
            assertThat(queryStrings(database, READ_HISTORY))
                    .hasSizeBetween(HISTORY_ROW_COUNT - 5, HISTORY_ROW_COUNT - 1);
        }
        assertThat(directory).isDirectoryContaining("glob:**/store.sqlite.corrupt-*");
    }

    private static boolean isHistoryReadable(Database database) {
        try {
            return !queryStrings(database, READ_HISTORY).isEmpty();
        } catch (StoreUnavailableException e) {
            return false;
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
    void aStoreThatWasMovedAwayStartsEmpty() throws IOException {
        Files.delete(directory.resolve(EmbeddedStore.FILE_NAME));
        try (Database database = openDatabase()) {
            assertThat(queryStrings(database, "SELECT query_id FROM queued_query"))
                    .isEmpty();
        }
    }
}
