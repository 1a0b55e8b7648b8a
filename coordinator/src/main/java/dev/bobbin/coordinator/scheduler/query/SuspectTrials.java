package dev.bobbin.coordinator.scheduler.query;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.coordinator.state.Suspicion;
import dev.bobbin.core.id.QueryId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Resumes the queries that are under {@link Suspicion}, once the leader has been stable without them. The first trial takes them
 * all, so that innocent queries wait once. Later ones take an eighth at a time, which isolates the cause before it can fail.
 */
final class SuspectTrials {
    private static final long MIN_CONTROL_MILLIS = 20_000;

    /** The leader runs without the suspects for this multiple of the terms that made them suspects. */
    private static final int CONTROL_FACTOR = 4;

    /** A trial lasts for this multiple of those terms. */
    private static final double TRIAL_FACTOR = 1.5;

    private final LeaderContext context;
    private final Consumer<List<QueryRun>> resumer;
    private final Queue<List<QueryRun>> pendingBatches = new ArrayDeque<>();
    private final long controlMillis;
    private final long trialMillis;

    SuspectTrials(LeaderContext context, List<QueryRun> suspects, Consumer<List<QueryRun>> resumer) {
        this.context = context;
        this.resumer = resumer;
        long longestTermMillis = suspects.stream()
                .mapToLong(run -> run.getState().getSuspicion().longestTermMillis())
                .max()
                .orElse(0);
        int failedTrialCount = suspects.stream()
                .mapToInt(run -> run.getState().getSuspicion().getFailedTrialCount())
                .max()
                .orElse(0);
        trialMillis = (long) (TRIAL_FACTOR * longestTermMillis);
        // Every second control period outlasts the previous leader's first trial,
        // so failovers at a regular interval clear the suspects.
        controlMillis = Math.max(MIN_CONTROL_MILLIS, CONTROL_FACTOR * longestTermMillis)
                + (failedTrialCount % 2 == 0 ? 0 : 2 * trialMillis);
        suspects.stream()
                .collect(Collectors.groupingBy(
                        run -> run.getState().getSuspicion().getFailedTrialCount(), TreeMap::new, Collectors.toList()))
                .forEach((failedCount, runs) ->
                        pendingBatches.addAll(failedCount == 0 ? List.of(runs) : QueryResumer.splitIntoBatches(runs)));
    }

    void startControlPeriod() {
        if (!pendingBatches.isEmpty()) {
            context.schedule(controlMillis, this::startNextTrial);
        }
    }

    private void startNextTrial() {
        List<QueryRun> batch = pendingBatches.poll();
        if (batch == null) {
            return;
        }
        List<QueryId> queryIds = batch.stream().map(QueryRun::getId).toList();
        context.getLog().append(new LogRecord.TrialStarted(queryIds), () -> {
            resumer.accept(batch);
            context.schedule(trialMillis, () -> {
                context.getLog().append(new LogRecord.TrialPassed(queryIds));
                startNextTrial();
            });
        });
    }
}
