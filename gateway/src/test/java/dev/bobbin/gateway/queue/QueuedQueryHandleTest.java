package dev.bobbin.gateway.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueuedQueryHandleTest {
    @Test
    void waitTimeExcludesAStepOfTheClock() {
        QueryId queryId = new QueryId("q_gateway");
        long epochMillisBeforeStep =
                System.currentTimeMillis() - Duration.ofHours(13).toMillis();
        QuerySummary summary =
                QuerySummary.ofQueued(queryId, Session.of("user", null, null, epochMillisBeforeStep), "SELECT 1", null);
        QueuedQueryHandle query =
                new QueuedQueryHandle(queryId, "", "", null, summary, Duration.ofHours(1), System.nanoTime());

        assertThat(query.getAge()).isGreaterThan(Duration.ofHours(12));
        assertThat(query.getWaitTime()).isLessThan(Duration.ofHours(1));
    }
}
