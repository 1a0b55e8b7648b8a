package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartialSumTest {
    @Test
    void averageOfIntegersOverGroupingSetsSumsExactly() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            StatementOutcome outcome = engine.execute("""
                    SELECT DISTINCT avg(x) = 0.5
                    FROM (VALUES (1, 1, 4611686018427387905), (1, 1, -4611686018427387904), (1, 1, 1), (1, 1, 0),
                        (1, 1, 1), (1, 1, 0), (1, 1, 1), (1, 1, 0)) t(a, b, x)
                    GROUP BY GROUPING SETS (a, b)""");
            assertThat(outcome.toLines(true)).hasSize(2).endsWith("[true]");
        }
    }

    @Test
    void decimalSumOverGroupingSetsFailsOnlyIfItsResultOverflows() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            StatementOutcome outcome = engine.execute("""
                    SELECT sum(v)
                    FROM (VALUES (1, 1, 9), (1, 1, 9), (1, 2, -9), (1, 2, -9), (2, 1, -9), (2, 1, -9), (2, 2, 9), (2, 2, 9)) t(a, b, x),
                        LATERAL (VALUES x * DECIMAL '10000000000000000000000000000000000000') u(v)
                    GROUP BY GROUPING SETS (a, b)""");
            assertThat(outcome.rows())
                    .hasSize(4)
                    .allMatch(row -> row.get(0).asString().equals("0"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"INTERVAL '1' SECOND * 9000000000000000", "INTERVAL '1' MONTH * 2000000000"})
    void intervalSumOverGroupingSetsFailsOnlyIfItsResultOverflows(String interval) {
        String sql = """
                SELECT DISTINCT sum(v) = min(v) * 0
                FROM (VALUES (1, 1, 1), (1, 1, 1), (1, 2, -1), (1, 2, -1), (2, 1, -1), (2, 1, -1), (2, 2, 1), (2, 2, 1)) t(a, b, x),
                    LATERAL (VALUES %s * x) u(v)
                """.formatted(interval);
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            assertThat(engine.execute(sql + "GROUP BY GROUPING SETS (a, b)").toLines(true))
                    .hasSize(2)
                    .endsWith("[true]");
            assertThat(engine.execute(sql + "GROUP BY ROLLUP (a, b)").errorName())
                    .isEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
        }
    }

    @Test
    void splitIntervalSumKeepsItsMillisecondsAndItsFilter() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            StatementOutcome outcome = engine.execute("""
                    SELECT to_milliseconds(sum(INTERVAL '0.001' SECOND * x) FILTER (WHERE x <> 5)), count(DISTINCT x)
                    FROM (VALUES (1, 4611686018427387905), (1, 2), (1, NULL), (2, 5)) t(a, x)
                    GROUP BY ROLLUP (a) ORDER BY a""");
            assertThat(outcome.toLines(true))
                    .endsWith("[4611686018427387907,2]", "[null,1]", "[4611686018427387907,3]");
        }
    }
}
