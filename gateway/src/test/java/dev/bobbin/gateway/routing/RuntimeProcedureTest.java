package dev.bobbin.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuntimeProcedureTest {
    private static final Map<String, String> PREPARED =
            Map.of("kill", "CALL system.runtime.kill_query(message => ?, query_id => ?)", "other", "SELECT ?");

    @Test
    void findsTheStatementOfAnExactSubmission() {
        RuntimeProcedure submit = RuntimeProcedure.SUBMIT_QUERY;
        assertThat(submit.findArgument("CALL SYSTEM.runtime.submit_query(statement => 'SELECT ''a''')", PREPARED))
                .contains("SELECT 'a'");
        assertThat(submit.findArgument("CALL other.runtime.submit_query('SELECT 1')", PREPARED))
                .isEmpty();
        assertThat(submit.findArgument("CALL system.runtime.submit_query('SELECT 1', 'SELECT 2')", PREPARED))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CALL system.runtime.kill_query('q_c2', 'q_c1')",
                "/* 'q_c1' */ call SYSTEM.RUNTIME.KILL_QUERY(message => 'q_c1', QUERY_ID => 'q_c2')",
                "EXECUTE kill USING 'q_c1', 'q_c2'",
                "EXECUTE IMMEDIATE 'CALL system.runtime.kill_query(?, ?)' USING 'q_c2', 'q_c1'",
                "EXECUTE IMMEDIATE 'CALL system.runtime.kill_query(''q_c2'')'"
            })
    void findsTarget(String sql) {
        assertThat(RuntimeProcedure.KILL_QUERY.findQueryId(sql, PREPARED)).contains(new QueryId("q_c2"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'CALL system.runtime.kill_query(''q_c2'')'",
                "CALL system.runtime.kill_query('not an ID')",
                "CALL system.runtime.kill_query(",
                "CALL system.runtime.kill_query()",
                "select grouping() -- kill_query",
                "EXECUTE kill USING 'q_c1'",
                "EXECUTE other USING 'q_c2'",
                "EXECUTE missing USING 'q_c2'"
            })
    void findsNoTarget(String sql) {
        assertThat(RuntimeProcedure.KILL_QUERY.findQueryId(sql, PREPARED)).isEmpty();
    }
}
