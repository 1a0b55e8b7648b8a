package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** No cluster sees a call of {@code kill_query} whose target waits in the gateway. */
class QueuedKillTest {
    private static final Map<String, String> ERROR_NAMES_BY_CALL = Map.of(
            "CALL nosuch.nosuch.kill_query('%s')",
            "PROCEDURE_NOT_FOUND",
            "CALL nosuch.kill_query('%s')",
            "PROCEDURE_NOT_FOUND",
            "CALL nosuch.system.runtime.kill_query('%s')",
            "PROCEDURE_NOT_FOUND",
            "CALL kill_query('%s', DATE '2027-01-01')",
            "TYPE_MISMATCH",
            "CALL kill_query('%s', 'a', 'b')",
            "INVALID_ARGUMENTS",
            "CALL kill_query(query_id => '%s', dry_run => true)",
            "INVALID_ARGUMENTS",
            "CALL kill_query('%s', query_id => 'q_c1')",
            "INVALID_ARGUMENTS",
            "EXECUTE IMMEDIATE 'CALL kill_query(?, ?)' USING '%s', 1",
            "TYPE_MISMATCH");
    private static final Map<String, String> ERROR_NAMES_BY_UNBOUND_CALL = Map.of(
            "EXECUTE IMMEDIATE 'CALL kill_query(?, ?)' USING '%s'",
            "INVALID_PARAMETER_USAGE",
            "EXECUTE IMMEDIATE 'CALL kill_query(?)' USING '%s', 'a'",
            "INVALID_PARAMETER_USAGE",
            "CALL kill_query('%s', ?)",
            "INVALID_PARAMETER_USAGE",
            "CALL kill_query('%s', 'a' || 1)",
            "TYPE_MISMATCH",
            "CALL kill_query('%s', CAST(1 / 0 AS varchar))",
            "NOT_SUPPORTED",
            "CALL kill_query('%s', no_such_column)",
            "NOT_SUPPORTED");
    private static final List<String> VALID_CALLS = List.of(
            "CALL kill_query('%s', NULL)",
            "CALL kill_query('%s', VARCHAR 'm')",
            "CALL kill_query(varchar '%s')",
            "CALL kill_query('%s', concat('by ', current_user, CAST(NULL AS varchar)))",
            "EXECUTE IMMEDIATE 'CALL kill_query(?, ''a'' || ?)' USING '%s', 'b'",
            "CALL RUNTIME.kill_query(MESSAGE => 'a' || 'b', query_id => '%s')",
            "EXECUTE IMMEDIATE 'CALL system.runtime.kill_query(?, ?)' USING '%s', 'a'");

    @Test
    void onlyAValidCallKillsItsTarget(@TempDir Path directory) {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            RawClient client = deployment.startReadyGateway("gateway");
            RawClient runtimeClient =
                    client.withHeader("X-Trino-Catalog", "System").withHeader("X-Trino-Schema", "runtime");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            JsonNode queued = client.post("pages 1");

            assertThat(getErrorName(client.post("CALL kill_query('%s')".formatted(getId(queued)))))
                    .isEqualTo("PROCEDURE_NOT_FOUND");
            Stream.of(ERROR_NAMES_BY_CALL, ERROR_NAMES_BY_UNBOUND_CALL)
                    .forEach(calls -> calls.forEach((call, errorName) -> assertThat(
                                    getErrorName(runtimeClient.post(call.formatted(getId(queued)))))
                            .as(call)
                            .isEqualTo(errorName)));
            for (String call : VALID_CALLS) {
                JsonNode target = client.post("pages 1");
                assertThat(runtimeClient.post(call.formatted(getId(target))).has("error"))
                        .as(call)
                        .isFalse();
                assertThat(getErrorName(client.finish(target))).isEqualTo("ADMINISTRATIVELY_KILLED");
            }

            client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            assertThat(client.readLastPage(queued).has("data")).isTrue();
        }
    }
}
