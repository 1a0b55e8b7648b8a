package dev.bobbin.connectors.postgresql;

import com.google.common.primitives.Ints;
import dev.bobbin.core.thread.NormalPriorityExecutor;
import dev.bobbin.filesystem.OutageRetry;
import dev.bobbin.spi.io.BackgroundIo;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/**
 * One read-only transaction, which starts at the first request. A virtual thread owns the connection, so that the caller waits without its CPU,
 * and a cancel interrupts any socket operation. One thread calls it.
 */
final class PostgresSession implements AutoCloseable {
    /**
     * None of these takes the snapshot. The idle timeout frees the locks of a node that is paused or cut off. The other settings make the text
     * of values and the order of rows equal on all nodes. The server rounds floating-point values unless {@code extra_float_digits} is positive.
     * It overestimates recursions and filler rows, and would compile such queries for up to minutes, during which it ignores a cancel.
     */
    private static final String SETTINGS = """
            SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL idle_in_transaction_session_timeout = '10min';
            SET LOCAL synchronize_seqscans = off; SET LOCAL extra_float_digits = 3; SET LOCAL jit = off""";

    /** Lets the server's statement timeout, which names the cause, expire before the socket's. */
    private static final int SOCKET_MARGIN_MILLIS = 5000;

    private final PostgresDatabase database;
    private final Duration timeout;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofVirtual().name("postgresql").factory());
    private volatile @Nullable Connection connection;
    private volatile @Nullable Future<?> pendingRequest;

    PostgresSession(PostgresDatabase database, Duration timeout) {
        this.database = database;
        this.timeout = timeout;
    }

    Duration getTimeout() {
        return timeout;
    }

    <T> T executeRequest(PostgresDatabase.Request<T> request) {
        return awaitResult(() -> executeOnce(request, _ -> false));
    }

    /** Repeats {@code request} in a new transaction after an error for which {@code isRepeatable} holds. It has no connection in between. */
    <T> T executeFirstRequest(
            PostgresDatabase.Request<T> request, OutageRetry retry, Predicate<SQLException> isRepeatable) {
        return awaitResult(() -> retry.call(
                failure -> failure.getCause() instanceof SQLException error && isRepeatable.test(error),
                () -> executeOnce(request, isRepeatable)));
    }

    private <T> T executeOnce(PostgresDatabase.Request<T> request, Predicate<SQLException> releasesConnection) {
        try {
            return request.execute(getConnection());
        } catch (SQLException e) {
            // After an interrupt, close() needs the connection to cancel its statement.
            if (releasesConnection.test(e) && !Thread.currentThread().isInterrupted()) {
                closeConnection(false);
            }
            throw database.createError(e);
        }
    }

    private <T> T awaitResult(Supplier<T> task) {
        T result = BackgroundIo.awaitCancellably(CompletableFuture.supplyAsync(
                task, new NormalPriorityExecutor(runnable -> pendingRequest = executor.submit(runnable))));
        pendingRequest = null;
        return result;
    }

    private Connection getConnection() throws SQLException {
        Connection current = connection;
        if (current == null) {
            current = database.acquireConnection(timeout);
            connection = current;
            current.setNetworkTimeout(Runnable::run, Ints.saturatedCast(timeout.toMillis() + SOCKET_MARGIN_MILLIS));
            current.setAutoCommit(false);
            try (Statement statement = current.createStatement()) {
                statement.execute(
                        SETTINGS + "; SET LOCAL statement_timeout = " + Ints.saturatedCast(timeout.toMillis()));
            }
        }
        return current;
    }

    /** Does not wait for the server. */
    @Override
    public void close() {
        if (!executor.isShutdown()) {
            boolean wasRunning = pendingRequest != null && pendingRequest.cancel(true);
            executor.execute(() -> closeConnection(wasRunning));
            executor.shutdown();
        }
    }

    private void closeConnection(boolean cancelsStatement) {
        Connection current = connection;
        if (current == null) {
            return;
        }
        connection = null;
        try {
            if (cancelsStatement) {
                // The server notices a closed socket only when it next sends rows. The connection is closed, so only
                // its executor can cancel.
                ((BaseConnection) current).getQueryExecutor().sendQueryCancel();
            }
        } catch (SQLException _) {
            // The statement timeout ends the statement instead.
        } finally {
            database.releaseConnection(current);
        }
    }
}
