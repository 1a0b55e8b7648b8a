package dev.bobbin.coordinator.scheduler.query;

import static dev.bobbin.coordinator.scheduler.query.QueryResumer.MAX_SUSPENSION_MILLIS;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.TrialPassed;
import dev.bobbin.coordinator.state.LogRecord.TrialStarted;
import dev.bobbin.coordinator.state.Suspicion;
import dev.bobbin.core.id.QueryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Resumes the queries that are under {@link Suspicion}. Two kinds of term alternate. A control term resumes all suspects as late as
 * it may. An isolating term resumes them in batches from its start, with trials that do not overlap. Failovers therefore hit every
 * trial of a query only if they follow its resumption.
 */
final class SuspectTrials {
    /** Shorter than the longest suspension, so that a term has room for two trials. A longer observation counts only in its last part. */
    private static final long MAX_TRIAL_MILLIS = 40_000;

    private static final long MIN_TRIAL_GAP_MILLIS = 2000;

    private final LeaderContext context;
    private final List<QueryRun> suspects;
    private final Consumer<List<QueryRun>> resumer;
    private final long observationMillis;
    private final long trialMillis;

    SuspectTrials(LeaderContext context, List<QueryRun> suspects, Consumer<List<QueryRun>> resumer) {
        this.context = context;
        this.suspects = suspects;
        this.resumer = resumer;
        observationMillis = getMaximum(Suspicion::getObservationMillis);
        trialMillis = Math.min(observationMillis, MAX_TRIAL_MILLIS);
    }

    /** Called at the start of the term. */
    void scheduleTrials() {
        long failedTrialCount = getMaximum(Suspicion::getFailedTrialCount);
        if (failedTrialCount % 2 == 0) {
            scheduleTrial(suspects, MAX_SUSPENSION_MILLIS);
        } else {
            scheduleIsolatingTrials(failedTrialCount);
        }
    }

    /** Divides the suspects that have {@code maxFailedTrialCount}. The others follow them, or join the last batch. */
    private void scheduleIsolatingTrials(long maxFailedTrialCount) {
        Map<Boolean, List<QueryRun>> suspectsByIsMaximum = suspects.stream()
                .collect(Collectors.partitioningBy(
                        run -> run.getState().getSuspicion().getFailedTrialCount() == maxFailedTrialCount));
        long intervalMillis = trialMillis + MIN_TRIAL_GAP_MILLIS;
        int maxBatchCount = Math.toIntExact(1 + MAX_SUSPENSION_MILLIS / intervalMillis);
        List<List<QueryRun>> batches = new ArrayList<>(
                QueryResumer.splitIntoBatches(suspectsByIsMaximum.getOrDefault(true, List.of()), maxBatchCount));
        List<QueryRun> lastBatch = new ArrayList<>(suspectsByIsMaximum.getOrDefault(false, List.of()));
        if (batches.size() == maxBatchCount) {
            lastBatch.addAll(batches.removeLast());
        }
        batches.add(lastBatch);
        for (int index = 0; index < batches.size(); index++) {
            scheduleTrial(batches.get(index), index * intervalMillis);
        }
    }

    private void scheduleTrial(List<QueryRun> batch, long suspensionMillis) {
        if (batch.isEmpty()) {
            return;
        }
        if (observationMillis > trialMillis) {
            context.schedule(suspensionMillis, () -> resumer.accept(batch));
        }
        context.schedule(suspensionMillis + observationMillis - trialMillis, () -> startTrial(batch));
    }

    private void startTrial(List<QueryRun> batch) {
        List<QueryId> queryIds = batch.stream().map(QueryRun::getId).toList();
        context.getLog().append(new TrialStarted(queryIds), () -> {
            resumer.accept(batch);
            context.schedule(trialMillis, () -> context.getLog().append(new TrialPassed(queryIds)));
        });
    }

    private long getMaximum(ToLongFunction<Suspicion> field) {
        return suspects.stream()
                .map(run -> run.getState().getSuspicion())
                .mapToLong(field)
                .max()
                .orElse(0);
    }
}
