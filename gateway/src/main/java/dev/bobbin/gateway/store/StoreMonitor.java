package dev.bobbin.gateway.store;

import com.google.common.base.Stopwatch;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the checksums of an open SQLite store, and repairs the store when they, a statement or another gateway report damage. */
final class StoreMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(StoreMonitor.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration MIN_VERIFICATION_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MIN_REPAIR_INTERVAL = Duration.ofSeconds(5);

    /** Limits the verification of a large queue to 2% of one core. */
    private static final int VERIFICATION_PAUSE_FACTOR = 50;

    private final Path file;
    private final @Nullable SharedStoreLock sharedLock;
    private final Consumer<Runnable> closedPoolExecutor;
    private final AtomicReference<@Nullable Exception> reportedCorruption = new AtomicReference<>();
    private final PeriodicTask task = new PeriodicTask("monitor-store", INTERVAL, this::checkStore);

    private Deadline nextVerification;
    private Deadline nextRepair = Deadline.after(Duration.ZERO);

    /**
     * @param shared whether other gateways may have {@code file} open, so that this one has not prepared it
     * @param closedPoolExecutor runs an action while this gateway has no connection to the store
     */
    StoreMonitor(Path file, boolean shared, Consumer<Runnable> closedPoolExecutor) {
        this.file = file;
        this.closedPoolExecutor = closedPoolExecutor;
        sharedLock = shared ? new SharedStoreLock(file) : null;
        nextVerification = Deadline.after(shared ? Duration.ZERO : MIN_VERIFICATION_INTERVAL);
    }

    void start() {
        checkStore();
        task.start();
    }

    /** Must precede each use of the store. */
    void acquireAccess() throws SQLException {
        if (sharedLock != null) {
            sharedLock.acquireShared();
            if (Files.exists(file.resolveSibling(StoreRepair.REBUILT_FILE_NAME))) {
                SQLException failure = new SQLException("The repair by another gateway was interrupted");
                reportCorruption(failure);
                throw failure;
            }
        }
    }

    void reportCorruption(Exception corruption) {
        reportedCorruption.set(corruption);
        task.trigger();
    }

    private void checkStore() {
        if (nextVerification.hasPassed()) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            verifyChecksums();
            nextVerification = Deadline.after(
                    MIN_VERIFICATION_INTERVAL.plus(stopwatch.elapsed().multipliedBy(VERIFICATION_PAUSE_FACTOR)));
        }
        Exception corruption = reportedCorruption.getAndSet(null);
        if (corruption != null && nextRepair.hasPassed()) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            closedPoolExecutor.accept(() -> repairStore(corruption, true));
            nextRepair = Deadline.after(MIN_REPAIR_INTERVAL.plus(stopwatch.elapsed()));
        } else if (sharedLock != null && sharedLock.isRepairRequested()) {
            closedPoolExecutor.accept(() -> repairStore(new SQLException("Another gateway has found damage"), false));
        }
    }

    private void verifyChecksums() {
        try {
            acquireAccess();
            if (new StoreRepair(file).needsRepair()) {
                reportCorruption(new SQLException("A checksum or a write count does not match"));
            }
        } catch (SQLException e) {
            if (StoreRepair.isCorruption(e)) {
                reportCorruption(e);
            } else {
                LOG.debug("Cannot verify {}", file, e);
            }
        }
    }

    private void repairStore(Exception corruption, boolean foundLocally) {
        Runnable repair = () -> EmbeddedStore.repairFiles(file, corruption);
        if (sharedLock == null) {
            repair.run();
            return;
        }
        try {
            if (foundLocally) {
                sharedLock.requestRepair();
            }
            sharedLock.serveRequest(repair);
        } catch (IOException | SQLException e) {
            LOG.error("Cannot lock {} for its repair; another gateway may be paused", file, e);
        }
    }

    /** Waits for a running repair, and runs {@code closePool} before other gateways may replace the files. */
    void close(Runnable closePool) {
        task.close();
        closePool.run();
        try {
            if (sharedLock != null) {
                sharedLock.close();
            }
        } catch (SQLException e) {
            LOG.warn("Cannot release the lock of {}", file, e);
        }
    }
}
