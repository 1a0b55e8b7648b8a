package dev.bobbin.coordinator.node;

import dev.bobbin.coordinator.planning.OutOfMemoryHandler;
import dev.bobbin.coordinator.scheduler.Environment;
import dev.bobbin.core.id.QueryId;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real {@link Environment}: one thread, the system's clocks and real randomness. */
final class SchedulerThread implements Environment, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerThread.class);

    private final long startNanos = System.nanoTime();
    private final RandomGenerator random = new SplittableRandom();
    private final RandomGenerator secretRandom = new SecureRandom();
    private final AtomicLong busyNanos = new AtomicLong();
    private final Consumer<Throwable> failureHandler;
    private final OutOfMemoryHandler outOfMemory;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("scheduler").factory(), new ThreadPoolExecutor.DiscardPolicy());

    /** @param failureHandler receives, on the scheduler thread, what an action throws */
    SchedulerThread(Consumer<Throwable> failureHandler, OutOfMemoryHandler outOfMemory) {
        this.outOfMemory = outOfMemory;
        this.failureHandler = failureHandler;
    }

    @Override
    public void execute(Runnable action) {
        schedule(0, action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        var _ = executor.schedule(() -> runAction(action), delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public RandomGenerator getSecretRandom() {
        return secretRandom;
    }

    @Override
    public void awaitRestartIfHeapExhausted(Throwable cause) {
        outOfMemory.awaitRestartIfCausedByJob(cause);
    }

    @Override
    public void reportException(QueryId queryId, Throwable cause) {
        LOG.error("The scheduler cannot handle query {}", queryId, cause);
    }

    double getBusySeconds() {
        return busyNanos.get() / 1e9;
    }

    /** Runs the actions that are due, and drops the timers. */
    @Override
    public void close() {
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        executor.close();
    }

    private void runAction(Runnable action) {
        long beginNanos = System.nanoTime();
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        } finally {
            busyNanos.addAndGet(System.nanoTime() - beginNanos);
        }
    }
}
