package dev.bobbin.gateway.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.QuerySummary;
import org.junit.jupiter.api.Test;

class HistoryBufferTest {
    @Test
    void dropsTheOldestStatesAboveItsSize() {
        HistoryBuffer buffer = new HistoryBuffer(50_000);
        for (int round = 1; round <= 2; round++) {
            for (int index = 0; index < 3; index++) {
                buffer.add(QuerySummary.ofQueued(
                        new QueryId("q" + index + "_c1"),
                        Session.of("alice", null, null, 0),
                        "x".repeat(10_000),
                        null));
            }
            assertThat(buffer.getAll())
                    .extracting(query -> query.queryId().value())
                    .containsExactly("q1_c1", "q2_c1");
            assertThat(buffer.getDroppedCount()).isEqualTo(round);
            buffer.removeSaved(buffer.getAll());
        }
    }
}
