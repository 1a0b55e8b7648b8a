package dev.bobbin.gateway.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.gateway.util.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * Lets one of the gateways that share a SQLite store replace its files. Each holds the shared lock while it has the store open,
 * and closes the store while the request file exists. The locks are those of an empty SQLite database, because unlike
 * {@link java.nio.channels.FileLock} they also work within one process.
 */
final class SharedStoreLock {
    private static final Duration EXCLUSIVE_LOCK_TIMEOUT = Duration.ofSeconds(10);

    private final Path lockFile;
    private final Path requestFile;

    @GuardedBy("this")
    private @Nullable Connection sharedLock;

    @GuardedBy("this")
    private boolean closed;

    SharedStoreLock(Path storeFile) {
        lockFile = storeFile.resolveSibling("repair.lock");
        requestFile = storeFile.resolveSibling("repair.request");
    }

    /** Does nothing if this gateway has the lock, and fails during a repair. */
    synchronized void acquireShared() throws SQLException {
        if (sharedLock == null && !closed) {
            sharedLock = beginTransaction("DEFERRED");
        }
    }

    synchronized void close() throws SQLException {
        closed = true;
        releaseShared();
    }

    private synchronized void releaseShared() throws SQLException {
        if (sharedLock != null) {
            sharedLock.close();
            sharedLock = null;
        }
    }

    void requestRepair() throws IOException {
        Files.write(requestFile, new byte[0]);
    }

    boolean isRepairRequested() {
        return Files.exists(requestFile);
    }

    /** Runs {@code repair} once every gateway has closed the store, unless another gateway serves the request first. */
    void serveRequest(Runnable repair) throws IOException, SQLException {
        releaseShared();
        Deadline deadline = Deadline.after(EXCLUSIVE_LOCK_TIMEOUT);
        while (isRepairRequested()) {
            try (Connection _ = beginTransaction("EXCLUSIVE")) {
                if (Files.deleteIfExists(requestFile)) {
                    repair.run();
                }
            } catch (SQLException e) {
                if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code || deadline.hasPassed()) {
                    Files.deleteIfExists(requestFile);
                    throw e;
                }
            }
        }
    }

    private Connection beginTransaction(String mode) throws SQLException {
        try {
            if (Files.exists(lockFile) && Files.size(lockFile) > 0) {
                // No transaction commits, so any content is damage.
                Files.write(lockFile, new byte[0]);
            }
        } catch (IOException e) {
            throw new SQLException("Cannot truncate " + lockFile, e);
        }
        Connection connection = DriverManager.getConnection(EmbeddedStore.formatUrl(lockFile));
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA busy_timeout = 500");
            statement.execute("PRAGMA journal_mode = MEMORY");
            statement.execute("BEGIN " + mode);
            statement.execute("SELECT * FROM sqlite_schema");
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }
}
