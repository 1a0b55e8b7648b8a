package dev.bobbin.gateway.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.http.protocol.QuerySummary;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryStoreTest {
    private static final String CALL = "CALL system.runtime.RESUME_QUERY('q_c1')";

    @Test
    void listsOnlyTheShortAndRecentResumeCallsOfAUser(@TempDir Path directory) {
        try (Database database = Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())))) {
            HistoryStore store = new HistoryStore(database);
            QuerySummary expected = createSummary("call_c1", "alice", 10, CALL);
            store.save(List.of(
                    expected,
                    createSummary("early_c1", "alice", 9, CALL),
                    createSummary("foreign_c1", "bob", 10, CALL),
                    createSummary("long_c1", "alice", 10, CALL + " -- " + "x".repeat(5000)),
                    createSummary("read_c1", "alice", 10, "SELECT 1")));

            assertThat(store.listResumeCalls("alice", 10)).containsExactly(expected);
        }
    }

    private static QuerySummary createSummary(String queryId, String user, long createdEpochMillis, String sql) {
        return QuerySummary.ofQueued(new QueryId(queryId), Session.of(user, null, null, createdEpochMillis), sql, null);
    }
}
