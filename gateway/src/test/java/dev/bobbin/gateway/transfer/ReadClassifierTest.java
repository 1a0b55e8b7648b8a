package dev.bobbin.gateway.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadClassifierTest {
    private static final Map<String, String> PREPARED =
            Map.of("r", "SELECT ?", "w", "DELETE FROM t", "mixed", "SELECT 1", "MIXED", "DROP TABLE t");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "select 1",
                "/* INSERT */ -- DROP\n WITH t AS (SELECT 1) TABLE t",
                "((VALUES 1))",
                "SHOW TABLES",
                "EXPLAIN VALUES 1",
                "EXPLAIN ANALYZE TABLE t",
                "EXPLAIN (TYPE VALIDATE) INSERT INTO t VALUES 1",
                "EXPLAIN ANALYZE VERBOSE SELECT 1",
                "EXECUTE r USING 1",
                "EXECUTE IMMEDIATE 'SELECT ''a'', ?' USING 1"
            })
    void recognizesReads(String sql) {
        assertThat(ReadClassifier.isRead(sql, PREPARED)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "/* SELECT */ INSERT INTO t SELECT 1",
                "CREATE TABLE t AS SELECT 1",
                "EXPLAIN ANALYZE INSERT INTO t SELECT 1",
                "EXPLAIN ANALYZE ANALYZE show",
                "CALL p()",
                "START TRANSACTION",
                "EXECUTE",
                "EXECUTE w",
                "EXECUTE mixed",
                "EXECUTE unknown",
                "EXECUTE IMMEDIATE",
                "EXECUTE IMMEDIATE 'DELETE FROM t'",
                "EXECUTE IMMEDIATE '"
            })
    void takesEverythingElseForAWrite(String sql) {
        assertThat(ReadClassifier.isRead(sql, PREPARED)).isFalse();
    }
}
