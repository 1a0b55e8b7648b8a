package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Looks for stragglers among the last attempts of a short stage more often than the leader's tick does. They are compared with
 * logged commits, so it also flushes those, which the log would else defer for longer than the stage takes.
 */
final class ShortTailMonitor {
    private static final long CHECK_INTERVAL_MILLIS = 10;
    /** After this many checks, the tick's interval is small beside the age of the attempts. */
    private static final int MAX_CHECK_COUNT = 15;
    /** The tail begins when one task in this many, rounded up, is still running. */
    private static final int TAIL_DIVISOR = 10;

    private final LeaderContext context;
    private final Consumer<StageRun> stragglerCheck;
    private final Set<StageRun> monitoredStages = new HashSet<>();

    ShortTailMonitor(LeaderContext context, Consumer<StageRun> stragglerCheck) {
        this.context = context;
        this.stragglerCheck = stragglerCheck;
    }

    void onShortAttemptEnded(StageRun stage) {
        if (isInTail(stage) && monitoredStages.add(stage)) {
            scheduleCheck(stage, 0);
        }
    }

    private void scheduleCheck(StageRun stage, int checkCount) {
        context.schedule(CHECK_INTERVAL_MILLIS, () -> {
            if (checkCount == MAX_CHECK_COUNT || !isInTail(stage)) {
                monitoredStages.remove(stage);
                return;
            }
            scheduleCheck(stage, checkCount + 1);
            if (checkCount == 0) {
                context.getLog().flush();
            }
            context.runForQuery(stage.getQuery().getId(), () -> stragglerCheck.accept(stage));
        });
    }

    private static boolean isInTail(StageRun stage) {
        int attemptCount = stage.getAttempts().size();
        return stage.isRunnable()
                && stage.getQueue(TaskQueue.NEW).isEmpty()
                && attemptCount > 0
                && attemptCount <= Math.ceilDiv(stage.getTasks().size(), TAIL_DIVISOR);
    }
}
