package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Expressions that fail for a row which an earlier condition excludes. */
class KnownGuardIssuesTest {
    @AutoClose
    private static final LocalEngine ENGINE = LocalEngine.createWithTables(List.of(
            "CREATE TABLE events AS SELECT * FROM (VALUES ('order', '7'), ('note', 'abc')) v(kind, reference)",
            "CREATE TABLE orders AS SELECT id, CAST(id AS varchar) AS code FROM UNNEST(sequence(0, 9)) u(id)"));

    @Test
    @ExpectedFailure("left-join-key-ignores-guard")
    void keyOfALeftJoinIsComputedAfterItsGuard() {
        assertThat(ENGINE.execute(
                                "SELECT count(o.id) FROM events e LEFT JOIN orders o ON e.kind = 'order' AND CAST(e.reference AS bigint) = o.id")
                        .errorName())
                .isNotEqualTo("INVALID_CAST_ARGUMENT");
    }

    @Test
    @ExpectedFailure("dividing-guard-runs-last")
    void guardWithACastFromTextRunsBeforeALaterFunction() {
        assertThat(ENGINE.execute(
                                "SELECT count(*) FROM orders WHERE CAST(code AS integer) > 0 AND split_part('a-b', '-', id) = 'a'")
                        .errorName())
                .isNotEqualTo("INVALID_FUNCTION_ARGUMENT");
    }
}
