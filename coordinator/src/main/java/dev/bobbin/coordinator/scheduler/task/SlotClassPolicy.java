package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.scheduler.worker.SlotClass;
import dev.bobbin.coordinator.scheduler.worker.WorkerPool;
import dev.bobbin.coordinator.state.StageTotals;
import java.util.Collection;
import java.util.List;

/** Decides which stages belong to short and to medium queries. A misclassification is corrected by the demotion of the stage. */
final class SlotClassPolicy {
    /** A stage is short if each morsel reads at most this many bytes, whatever their number. */
    private static final long MAX_MORSEL_INPUT_BYTES = 64L << 20;

    /** A stage is also short if each thread reads at most this many bytes, which takes about a second. */
    private static final long MAX_THREAD_INPUT_BYTES = 256L << 20;

    /** Joining or grouping more saved data takes seconds for each task, however little CPU time its scans took. */
    private static final long MAX_QUERY_SAVED_BYTES = 128L << 20;

    /** The limits on a query hold for each of this many threads, so that they bound its elapsed time on any cluster. */
    private static final double REFERENCE_THREAD_COUNT = 16;

    /** A medium query may use this multiple of a short one's CPU time and input for each thread, which takes about 10 s. */
    private static final int MEDIUM_LIMIT_FACTOR = 8;

    private final LeaderContext context;
    private final TaskRegistry registry;
    private final WorkerPool workers;
    private List<QueryRun> longQueries = List.of();

    SlotClassPolicy(LeaderContext context, TaskRegistry registry, WorkerPool workers) {
        this.context = context;
        this.registry = registry;
        this.workers = workers;
    }

    /** Finds the queries that occupy slots with a stage beyond the medium limits. */
    void refreshLongQueries(Collection<QueryRun> runningQueries) {
        longQueries = runningQueries.stream()
                .filter(run -> run.getAttemptCount() > 0
                        && registry.getStages(run).stream()
                                .anyMatch(stage -> !stage.getAttempts().isEmpty() && !isWithinMediumLimits(stage)))
                .toList();
    }

    /** Without a long query, medium stages use the long slots, which are shared fairly and have the most memory. */
    SlotClass selectSlotClass(StageRun stage) {
        if (isWithinShortLimits(stage)) {
            return SlotClass.SHORT;
        }
        return canPreemptLongQuery(stage.getQuery()) && isWithinMediumLimits(stage) ? SlotClass.MEDIUM : SlotClass.LONG;
    }

    /** A resource group that has more attempts for its weight than another does not preempt that one. */
    private boolean canPreemptLongQuery(QueryRun run) {
        return !longQueries.contains(run)
                && longQueries.stream().anyMatch(other -> run.getGroupLoad() <= other.getGroupLoad());
    }

    private boolean isWithinMediumLimits(StageRun stage) {
        return !stage.isDemotedFrom(SlotClass.MEDIUM)
                && isThreadInputAtMost(stage, MEDIUM_LIMIT_FACTOR * MAX_THREAD_INPUT_BYTES)
                && registry.getCpuMillis(stage.getQuery())
                        < workers.getThreadCount()
                                / REFERENCE_THREAD_COUNT
                                * MEDIUM_LIMIT_FACTOR
                                * context.getSettings().shortQueryCpuMillis();
    }

    private boolean isWithinShortLimits(StageRun stage) {
        double scale = Math.max(1, workers.getThreadCount() / REFERENCE_THREAD_COUNT);
        return !stage.isDemotedFrom(SlotClass.SHORT)
                && hasSmallInput(stage)
                && stage.getQuery().getState().sumTotals(StageTotals::outputBytes) <= scale * MAX_QUERY_SAVED_BYTES
                && registry.getCpuMillis(stage.getQuery())
                        < scale * context.getSettings().shortQueryCpuMillis();
    }

    private boolean hasSmallInput(StageRun stage) {
        return stage.getMaxMorselSizeBytes() <= MAX_MORSEL_INPUT_BYTES
                || isThreadInputAtMost(stage, MAX_THREAD_INPUT_BYTES);
    }

    private boolean isThreadInputAtMost(StageRun stage, long maxBytes) {
        return stage.getMaxMorselSizeBytes() <= maxBytes
                && stage.getState().getInputSizeBytes() <= maxBytes * workers.getThreadCount();
    }
}
