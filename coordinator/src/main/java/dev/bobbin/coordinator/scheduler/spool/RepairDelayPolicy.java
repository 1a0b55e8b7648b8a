package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.query.LiveQueries;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.coordinator.state.StageTotals;

/**
 * Defers the repair of a large stage that is about to be consumed. Copying it would take the network and CPU time of its last
 * readers, for replicas that are garbage soon afterwards.
 *
 * @param defaultDelayMillis {@code scheduler.repair-delay}
 */
record RepairDelayPolicy(long defaultDelayMillis, LiveQueries queries, SpoolNodes nodes) {
    /** A stage is not repaired while it is projected to be consumed within this time of the loss of the node. */
    private static final long MAX_DEFERRAL_MILLIS = 60_000;

    /** A stage with less than this for each node is repaired within about a second, so it is never deferred. */
    private static final long MIN_DEFERRED_BYTES_PER_NODE = 256L << 20;

    /** Returns the time for which a node must be absent before its replicas of the stage are replaced. */
    long computeDelayMillis(Query query, StageState stage) {
        if (query.hasEnded()
                || stage.getSavedBytes()
                        < MIN_DEFERRED_BYTES_PER_NODE * nodes.getWritable().size()
                || stage.getId() >= query.getStep().firstStageId()
                || query.getStep().retainedStageIds().contains(stage.getId())) {
            return defaultDelayMillis;
        }
        return (long)
                Math.max((double) defaultDelayMillis, MAX_DEFERRAL_MILLIS - estimateMillisUntilConsumed(query, stage));
    }

    /** The stages of a step get slots in their order, so those after the last reader of {@code input} do not delay it. */
    private double estimateMillisUntilConsumed(Query query, StageState input) {
        int slotCount = queries.find(query.getId()).map(QueryRun::getSlotCount).orElse(0);
        return query.getStepStages().reversed().stream()
                        .dropWhile(stage -> !stage.getPlan().inputStageIds().contains(input.getId()))
                        .mapToDouble(RepairDelayPolicy::estimateRemainingTaskMillis)
                        .sum()
                / Math.max(1, slotCount);
    }

    /** Returns the total time of the unsaved tasks, or infinity if none is saved. */
    private static double estimateRemainingTaskMillis(StageState stage) {
        StageTotals totals = stage.getTotals();
        return totals.completedMorselCount() == 0
                ? Double.POSITIVE_INFINITY
                : (double) totals.savedSlotMillis()
                        / totals.completedMorselCount()
                        * (stage.getMorselCount() - stage.getSavedMorselCount());
    }
}
