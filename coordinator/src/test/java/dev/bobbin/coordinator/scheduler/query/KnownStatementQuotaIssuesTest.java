package dev.bobbin.coordinator.scheduler.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.bobbin.coordinator.api.QueryResult;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.coordinator.state.Outcome;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.testing.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The known issues of {@code query.statement-memory}, by which one user exhausts the heap of every coordinator. */
class KnownStatementQuotaIssuesTest {
    private static final long LIMIT_BYTES = 1 << 20;
    private static final int MAX_STATEMENT_COUNT = 1000;

    private final StatementQuota quota = new StatementQuota(LIMIT_BYTES);

    @Test
    @ExpectedFailure("small-statements-exhaust-heap")
    void smallStatementsCount() {
        assertThat(fillQuota("x".repeat(3500), null)).isLessThan(LIMIT_BYTES);
    }

    /** A character of these statements takes 3 bytes in the log and in a snapshot. */
    @Test
    @ExpectedFailure("snapshot-exhausts-all-coordinators")
    void statementsCountInBytes() {
        assertThat(fillQuota("\u8868".repeat(50_000), null)).isLessThan(LIMIT_BYTES);
    }

    @Test
    @ExpectedFailure("result-columns-fill-all-coordinators")
    void resultColumnsCount() {
        List<Column> columns = Collections.nCopies(100, new Column("a".repeat(1000), SimpleType.BIGINT));
        assertThat(fillQuota("SELECT 1", new Outcome(0, new QueryResult(columns, 0, null, null), List.of(), null)))
                .isLessThan(LIMIT_BYTES);
    }

    @Test
    @ExpectedFailure("logged-results-refuse-other-users")
    void loggedResultsOfOneUserRefuseNoOtherUser() {
        Outcome outcome = new Outcome(0, new QueryResult(List.of(), 1, null, null), List.of(new byte[100_000]), null);
        List<QueryRegistered> concurrent = IntStream.range(0, 40)
                .mapToObj(index -> createRegistration(index, "SHOW CREATE VIEW v"))
                .toList();
        concurrent.forEach(registration -> quota.updateQuery(registration, null));
        concurrent.forEach(registration -> quota.updateQuery(registration, outcome));
        assertThatCode(() -> quota.checkUser("other")).doesNotThrowAnyException();
    }

    /** Repeats the statement until its user is refused, and returns the encoded size of what the coordinators keep. */
    private long fillQuota(String sql, @Nullable Outcome outcome) {
        long keptBytes = 0;
        for (int index = 0; index < MAX_STATEMENT_COUNT && isUserAccepted(); index++) {
            QueryRegistered registration = createRegistration(index, sql);
            quota.updateQuery(registration, outcome);
            keptBytes += RecordCodec.encode(registration).length;
            keptBytes += outcome == null ? 0 : RecordCodec.encode(outcome).length;
        }
        return keptBytes;
    }

    private boolean isUserAccepted() {
        try {
            quota.checkUser("loader");
            return true;
        } catch (BobbinException _) {
            return false;
        }
    }

    private static QueryRegistered createRegistration(int index, String sql) {
        return new QueryRegistered(
                new QueryId("q" + index + "_c1"),
                new byte[0],
                sql,
                Session.of("loader", null, null, 0),
                "default",
                null);
    }
}
