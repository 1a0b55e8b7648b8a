package dev.bobbin.coordinator.scheduler.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.api.QueryResult;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.coordinator.state.LogRecord.QueryFailed;
import dev.bobbin.coordinator.state.LogRecord.QueryFinished;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatementQuotaTest {
    private static final long LIMIT_BYTES = 1 << 20;
    private static final int MAX_STATEMENT_COUNT = 1000;

    private final StatementQuota quota = new StatementQuota(LIMIT_BYTES, LIMIT_BYTES);
    private final ClusterState state = new ClusterState();

    @Test
    void smallStatementsCount() {
        assertThat(fillQuota("x".repeat(3500), List.of())).isBetween(LIMIT_BYTES / 8, LIMIT_BYTES - 1);
    }

    /** A character of these statements takes 3 bytes in the log and in a snapshot. */
    @Test
    void statementsCountInBytes() {
        assertThat(fillQuota("\u8868".repeat(50_000), List.of())).isBetween(LIMIT_BYTES / 8, LIMIT_BYTES - 1);
    }

    @Test
    void resultColumnsCount() {
        List<Column> columns = Collections.nCopies(100, new Column("a".repeat(1000), SimpleType.BIGINT));

        assertThat(fillQuota("SELECT 1", columns)).isBetween(LIMIT_BYTES / 8, LIMIT_BYTES - 1);
    }

    @Test
    void loggedResultsOfOneUserRefuseNoOtherUser() {
        List<Query> concurrent = IntStream.range(0, 40)
                .mapToObj(_ -> tryRegister("loader", "SHOW CREATE VIEW v").orElseThrow())
                .toList();

        concurrent.forEach(query -> finishQuery(query, List.of(), List.of(new byte[100_000])));

        assertThat(concurrent).anyMatch(Query::hasFailed).anyMatch(query -> !query.hasFailed());
        assertThat(getStateBytes()).isLessThan(LIMIT_BYTES / 2);
        assertThat(tryRegister("other", "SELECT 1")).isPresent();
    }

    @Test
    void largeStatementsOfManyUsersLeaveRoomForASmallOne() {
        IntStream.range(0, 100).forEach(index -> tryRegister("loader" + index, "x".repeat(100_000)));

        assertThat(getStateBytes()).isLessThan(LIMIT_BYTES);
        assertThat(tryRegister("other", "SELECT 1")).isPresent();
    }

    /** Repeats the statement until its user is refused, and returns the encoded size of what the coordinators keep. */
    private long fillQuota(String sql, List<Column> columns) {
        for (int index = 0; index < MAX_STATEMENT_COUNT; index++) {
            tryRegister("loader", sql).ifPresent(query -> finishQuery(query, columns, List.of()));
        }
        return getStateBytes();
    }

    private long getStateBytes() {
        return RecordCodec.encode(state.createSnapshot()).length;
    }

    private Optional<Query> tryRegister(String user, String sql) {
        QueryId queryId = new QueryId("q" + state.getSequence() + "_c1");
        QueryRegistered registration = new QueryRegistered(
                queryId, new byte[0], sql, Session.of(user, null, null, 0), "default", null, List.of());
        try {
            quota.checkRegistration(registration);
        } catch (BobbinException _) {
            return Optional.empty();
        }
        quota.addRegistration(registration);
        applyRecord(registration);
        return state.findQuery(queryId);
    }

    private void finishQuery(Query query, List<Column> columns, List<byte[]> pages) {
        LogRecord finished =
                new QueryFinished(query.getId(), new QueryResult(columns, pages.size(), null, null), pages);
        applyRecord(quota.reserveRecord(query, finished)
                .<LogRecord>map(refusal -> new QueryFailed(query.getId(), refusal))
                .orElse(finished));
        quota.updateQuery(query);
    }

    private void applyRecord(LogRecord record) {
        state.apply(new LogEntry(1, 1, List.of(record)));
    }
}
