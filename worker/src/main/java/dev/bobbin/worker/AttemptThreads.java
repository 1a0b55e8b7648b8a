package dev.bobbin.worker;

import dev.bobbin.core.thread.NormalPriorityExecutor;
import dev.bobbin.core.thread.PollingThread;
import dev.bobbin.core.thread.ThreadPriority;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs long attempts on threads of low priority, so that they never delay short attempts, event loops or a spool node on the
 * same machine. An unprivileged thread cannot raise its priority again, so short attempts have their own pool. The
 * measurements are in journal/slots.md.
 */
final class AttemptThreads implements Worker.AttemptExecutor, AutoCloseable {
    private static final long STACK_BYTES = 16 << 20;

    private final ExecutorService normalThreads =
            Executors.newCachedThreadPool(PollingThread.createFactory("attempt-", STACK_BYTES));
    private final ExecutorService lowPriorityThreads =
            Executors.newCachedThreadPool(PollingThread.createFactory("attempt-low-", STACK_BYTES));
    private final boolean lowersPriority;

    AttemptThreads(boolean lowersPriority) {
        this.lowersPriority = lowersPriority;
    }

    @Override
    public void execute(Runnable attempt, boolean isShort) {
        if (lowersPriority && !isShort) {
            lowPriorityThreads.execute(() -> {
                ThreadPriority.lowerCurrentThread();
                attempt.run();
            });
        } else {
            new NormalPriorityExecutor(normalThreads).execute(attempt);
        }
    }

    @Override
    public void close() {
        lowPriorityThreads.close();
        normalThreads.close();
    }
}
