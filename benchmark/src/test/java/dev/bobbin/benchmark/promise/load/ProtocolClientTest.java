package dev.bobbin.benchmark.promise.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.load.ProtocolClient.Behavior;
import dev.bobbin.http.Json;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtocolClientTest {
    private static final Map<String, String> FIELDS_BY_OUTCOME = Map.of(
            "pending", "", "committed", ",\"columns\":[]", "canceled", ",\"error\":{\"errorName\":\"USER_CANCELED\"}");

    /** The write has two tasks. */
    @ParameterizedTest
    @CsvSource({
        "INSERT INTO t TABLE u,     204, 1, canceled,  false",
        "INSERT INTO t TABLE u,     204, 1, pending,   true",
        "INSERT INTO t TABLE u,     204, 2, committed, true",
        "INSERT INTO t TABLE u,     409, 2, pending,   false",
        "INSERT INTO t TABLE u,     409, 2, committed, false",
        "INSERT INTO t TABLE u,     409, 1, pending,   true",
        "INSERT INTO t TABLE u,     409, 2, canceled,  true",
        "CREATE TABLE t AS TABLE u, 204, 2, committed, true"
    })
    void theOutcomeOfAWriteMustAgreeWithTheStatusOfItsCancel(
            String sql, int cancelStatus, int savedTaskCount, String outcome, boolean isViolation) {
        String response = "{\"stats\":{\"elapsedTimeMillis\":1,\"completedSplits\":%d,\"totalSplits\":2}%s}"
                .formatted(savedTaskCount, FIELDS_BY_OUTCOME.get(outcome));

        assertThat(ProtocolClient.contradictsCancel(
                        ClientQuery.create("write", sql, Map.of()),
                        Json.MAPPER.readTree(response),
                        Behavior.cancelBeforePoll(1),
                        cancelStatus))
                .isEqualTo(isViolation);
    }
}
