package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialSumTest {
    @Test
    @ExpectedFailure("wide-sum-fails-in-first-step")
    void decimalSumBesideADistinctCountFailsOnlyIfItsResultOverflows() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of())) {
            StatementOutcome outcome = engine.execute("""
                    SELECT sum(v), count(DISTINCT x / 2)
                    FROM (SELECT x, CAST(IF(x < 2, 9e37, -9e37) AS decimal(38)) v FROM UNNEST(sequence(0, 3)) t(x))""");
            assertThat(outcome.errorName()).isNotEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
        }
    }
}
