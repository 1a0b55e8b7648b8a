package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.bobbin.coordinator.api.QueryResult;
import dev.bobbin.coordinator.api.QueryState;
import dev.bobbin.coordinator.api.QueryStatistics;
import dev.bobbin.coordinator.api.QueryStatus;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.SourceLocation;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionUpdate;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementEffect;
import dev.bobbin.spool.SavedPartition;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * A query of a {@link ScriptedCluster}. Its SQL is a script: {@code pages N [ROWS...]} returns N pages of (cluster ID, row
 * number), whose last row count repeats, {@code wait} returns one page once it is released, {@code fail} is a syntax error, and {@code CALL ...},
 * {@code START TRANSACTION}, {@code COMMIT} and {@code USE} are updates. {@code INSERT} and {@code EXPLAIN} are writes that wait like {@code wait}.
 * {@code TABLE} is a read that waits, and that a gateway may move.
 */
final class ScriptedQuery {
    static final int DEFAULT_PAGE_ROW_COUNT = 100;
    private static final List<Column> COLUMNS =
            List.of(new Column("cluster", VarcharType.VARCHAR), new Column("n", SimpleType.BIGINT));

    final QueryId id;
    volatile String sql;
    final Session session;
    final CompletableFuture<Optional<Failure>> end = new CompletableFuture<>();
    /** The number of polls that have counted as client requests. */
    final AtomicInteger requestCount = new AtomicInteger();

    /** If set, a failure that has the timestamp of the start, and that only {@link #commitLog} makes visible. */
    volatile Failure uncommittedFailure;

    volatile boolean resumable;
    volatile QueryId successorId;
    volatile boolean started;
    volatile boolean heartbeatReceived;
    volatile boolean cancelReceived;
    /** A kill also frees a result or a checkpoint. */
    volatile boolean killReceived;
    /** If set, a cancel has no effect and gets no response. */
    volatile boolean dropsCancels;

    /** If set, the next poll finishes the query, as it begins the commit of a write whose tasks are saved. */
    volatile boolean commitsOnPoll;

    volatile boolean hasReader = true;
    volatile boolean fullyRead;
    /** If set, every request for the query fails with it. */
    volatile Failure lookupFailure;
    /** If set, every read of a page fails with it. */
    volatile Failure pageFailure;
    /** If set, where the spool has the result's only page. The leader never reads it. */
    volatile SavedPartition pageLocation;

    private final byte[] slugKey = UUID.randomUUID().toString().getBytes(UTF_8);
    private final List<String> words;
    private final long clockOffsetMillis;
    private volatile long startEpochMillis;
    private volatile long endEpochMillis;

    ScriptedQuery(QueryId id, String sql, Session session, long clockOffsetMillis) {
        this.clockOffsetMillis = clockOffsetMillis;
        this.id = id;
        this.sql = sql;
        this.session = session;
        words = Splitter.on(' ').splitToList(sql);
    }

    synchronized void start() {
        if (end.isDone()) {
            return;
        }
        if (!started) {
            startEpochMillis = System.currentTimeMillis();
        }
        started = true;
        if (commitsOnPoll) {
            finish(Optional.empty());
        }
        switch (words.getFirst()) {
            case "wait", "TABLE", "INSERT", "EXPLAIN" -> {}
            case "fail" ->
                finish(Optional.of(Failure.of(
                        StandardErrorCode.SYNTAX_ERROR, "line 2:7: mismatched input", new SourceLocation(2, 7))));
            default -> finish(Optional.empty());
        }
    }

    synchronized void finish(Optional<Failure> failure) {
        if (!end.isDone()) {
            endEpochMillis = System.currentTimeMillis();
            end.complete(failure);
        }
    }

    synchronized void commitLog() {
        if (uncommittedFailure != null && !end.isDone()) {
            endEpochMillis = startEpochMillis;
            end.complete(Optional.of(uncommittedFailure));
        }
    }

    byte[] encodePage(long pageIndex) {
        long rowCount = words.size() > 2 && words.getFirst().equals("pages")
                ? Long.parseLong(words.get((int) Math.min(2 + pageIndex, words.size() - 1)))
                : DEFAULT_PAGE_ROW_COUNT;
        return LongStream.range(pageIndex * rowCount, (pageIndex + 1) * rowCount)
                .mapToObj(number -> "[\"" + id.getClusterId() + "\"," + number + "]")
                .collect(joining(",", "[", "]"))
                .getBytes(UTF_8);
    }

    synchronized QueryStatus getStatus() {
        Failure failure = end.getNow(Optional.empty()).orElse(null);
        QueryState state = !end.isDone()
                ? (started ? QueryState.RUNNING : QueryState.QUEUED)
                : failure == null ? QueryState.FINISHED : QueryState.FAILED;
        long elapsedMillis = (end.isDone() ? endEpochMillis : System.currentTimeMillis()) - session.startEpochMillis();
        int taskCount = end.isDone() && !started ? 0 : 8;
        QueryStatistics statistics = new QueryStatistics(
                session.startEpochMillis() + clockOffsetMillis,
                0,
                elapsedMillis,
                end.isDone() ? 1 : 0.25,
                80_000L,
                90_000L,
                2,
                taskCount,
                end.isDone() ? taskCount : 2,
                3,
                1,
                0,
                0,
                40,
                1000,
                8000,
                512,
                0,
                64);
        return new QueryStatus(
                id,
                slugKey,
                sql,
                session,
                "default",
                state,
                state == QueryState.QUEUED ? QuerySummary.UNPOLLED_REASON : null,
                statistics,
                state == QueryState.FINISHED ? getResult() : null,
                failure,
                state == QueryState.FINISHED && hasReader,
                started ? session.startEpochMillis() + elapsedMillis - startEpochMillis : 0,
                switch (words.getFirst()) {
                    case "INSERT", "EXPLAIN", "CALL", "ALTER" -> StatementEffect.CHANGE;
                    default -> StatementEffect.NONE;
                },
                resumable,
                successorId);
    }

    private QueryResult getResult() {
        return switch (words.getFirst()) {
            case "pages" ->
                new QueryResult(
                        COLUMNS,
                        Long.parseLong(words.get(1)),
                        null,
                        null,
                        List.of(),
                        false,
                        pageLocation == null ? 0 : pageLocation.object().sizeBytes());
            case "INSERT" -> new QueryResult(List.of(), 0, "INSERT", null);
            case "CALL" -> new QueryResult(List.of(), 0, "CALL", null);
            case "ALTER" ->
                new QueryResult(List.of(), 0, "ALTER TABLE EXECUTE", null, List.of("Kept 1 of the files"), false, 0);
            case "START" -> new QueryResult(List.of(), 0, "START TRANSACTION", new SessionUpdate.StartTransaction());
            case "COMMIT" -> new QueryResult(List.of(), 0, "COMMIT", new SessionUpdate.EndTransaction());
            case "USE" -> new QueryResult(List.of(), 0, "USE", new SessionUpdate.Use("files", "freight"));
            default -> new QueryResult(COLUMNS, 1, null, null);
        };
    }
}
