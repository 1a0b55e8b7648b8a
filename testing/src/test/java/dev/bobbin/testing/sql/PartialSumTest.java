package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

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
    @ExpectedFailure("wide-sum-fails-in-first-step")
    void decimalSumOverGroupingSetsFailsOnlyIfItsResultOverflows() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            StatementOutcome outcome = engine.execute("""
                    SELECT sum(v)
                    FROM (VALUES (1, 1, 9), (1, 1, 9), (1, 2, -9), (1, 2, -9), (2, 1, -9), (2, 1, -9), (2, 2, 9), (2, 2, 9)) t(a, b, x),
                        LATERAL (VALUES x * DECIMAL '10000000000000000000000000000000000000') u(v)
                    GROUP BY GROUPING SETS (a, b)""");
            assertThat(outcome.errorName()).isNotEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
        }
    }

    @Test
    @ExpectedFailure("wide-sum-fails-in-first-step")
    void intervalSumOverGroupingSetsFailsOnlyIfItsResultOverflows() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            StatementOutcome outcome = engine.execute("""
                    SELECT sum(v)
                    FROM (VALUES (1, 1, 9), (1, 1, 9), (1, 2, -9), (1, 2, -9), (2, 1, -9), (2, 1, -9), (2, 2, 9), (2, 2, 9)) t(a, b, x),
                        LATERAL (VALUES INTERVAL '1' SECOND * (x * 1000000000000000)) u(v)
                    GROUP BY GROUPING SETS (a, b)""");
            assertThat(outcome.errorName()).as(outcome.errorMessage()).isNotEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
        }
    }
}
