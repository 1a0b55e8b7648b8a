package dev.bobbin.gateway.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.store.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueueStoreTest {
    /** The first claim's duration stands for a clock that was an hour ahead. */
    @Test
    void aClaimUnderAWrongClockExpires(@TempDir Path directory) {
        try (Database database = Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())))) {
            QueryId queryId = new QueryId("q_gateway");
            database.update("INSERT INTO queued_query (query_id, query_json) VALUES (?, '')", queryId.value());
            assertThat(new QueueStore(database).claim(queryId, Duration.ofHours(1)))
                    .isTrue();
            QueueStore successor = new QueueStore(database);
            Duration duration = Duration.ofSeconds(1);

            assertThat(successor.claim(queryId, duration)).isFalse();
            assertThat(Polling.waitUntil(Duration.ofSeconds(20), () -> successor.claim(queryId, duration)))
                    .isTrue();
        }
    }
}
