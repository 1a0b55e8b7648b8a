package dev.bobbin.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.protocol.QuerySummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class LiveQueryTrackerTest {
    private static QuerySummary createQuery(String id, String waitReason, long elapsedMillis) {
        return new QuerySummary(
                new QueryId(id),
                "alice",
                null,
                "SELECT 1",
                "QUEUED",
                false,
                waitReason,
                0,
                elapsedMillis,
                0,
                0,
                0,
                0,
                0,
                0,
                null,
                null);
    }

    @Test
    void aRegistrationThatNobodyPollsStopsCountingTowardLimits() {
        LiveQueryTracker queries = new LiveQueryTracker();
        queries.add(createQuery("new_c1", QuerySummary.UNPOLLED_REASON, 100));
        queries.add(createQuery("unpolled_c1", QuerySummary.UNPOLLED_REASON, 60_000));
        queries.add(createQuery("queued_c1", "a free task slot", 60_000));
        assertThat(queries.countActive("alice"::equals)).isEqualTo(2);
        assertThat(queries.countActive("bob"::equals)).isZero();
        assertThat(queries.getCount()).isEqualTo(3);
    }

    @Test
    void aRecentRegistrationCountsAfterALongWaitInTheGateway() {
        LiveQueryTracker queries = new LiveQueryTracker();
        queries.add(createQuery("waited_c1", null, 0));
        queries.replaceAll(
                List.of(createQuery("waited_c1", QuerySummary.UNPOLLED_REASON, 60_000)), System.nanoTime() + 1);
        assertThat(queries.countActive("alice"::equals)).isEqualTo(1);
    }
}
