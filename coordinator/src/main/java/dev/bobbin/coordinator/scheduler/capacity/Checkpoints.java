package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.CoordinatorConfig;
import dev.bobbin.coordinator.scheduler.SchedulerSettings;
import dev.bobbin.coordinator.scheduler.query.StatementQuota;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.HeapSizes;
import dev.bobbin.coordinator.state.LogRecord.CheckpointReleased;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.coordinator.state.StageTotals;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Releases the checkpoints of failed queries. They count against no quota, and use only spool space and heap that nothing else needs. */
public final class Checkpoints {
    private static final int MAX_CHECKPOINT_COUNT = 256;

    private final LeaderContext context;
    private final StatementQuota quota;

    /** The queries with a checkpoint whose release has not been proposed. */
    private final Set<Query> queries = new LinkedHashSet<>();

    public Checkpoints(LeaderContext context, StatementQuota quota) {
        this.context = context;
        this.quota = quota;
    }

    /** Returns whether the query has a checkpoint that is not released at once. */
    public static boolean isResumable(Query query, SchedulerSettings settings) {
        return query.hasCheckpoint()
                && settings.resumeRetentionMillis() > 0
                && getSavedTaskMillis(query) >= settings.resumeMinTaskMillis();
    }

    /** Called when the query has ended, and when its checkpoint has been released or adopted. */
    public void onQueryChanged(Query query) {
        if (isResumable(query, context.getSettings())) {
            queries.add(query);
        } else if (!query.hasCheckpoint()) {
            queries.remove(query);
        } else if (context.getSettings().resumeRetentionMillis() == 0) {
            releaseCheckpoint(query, CoordinatorConfig.RESUME_RETENTION.name() + " is 0");
        } else {
            releaseCheckpoint(query, "its saved tasks took less than " + CoordinatorConfig.RESUME_MIN_TASK_TIME.name());
        }
    }

    public void enforceLimits() {
        long epochMillis = context.getEpochMillis() - context.getClock().getUnloggedStepMillis();
        for (Query query : List.copyOf(queries)) {
            if (query.getMillisSinceEnd(epochMillis) >= context.getSettings().resumeRetentionMillis()) {
                releaseCheckpoint(query, CoordinatorConfig.RESUME_RETENTION.name() + " has passed");
            }
        }
        List<Query> unreserved = listCheapestFirst().stream()
                .filter(query -> !quota.isCheckpointReserved(query))
                .toList();
        long excessBytes =
                unreserved.stream().mapToLong(HeapSizes::estimateExecution).sum()
                        - Math.max(0, quota.getFreePlanBytes());
        for (Query query : unreserved) {
            if (queries.size() > MAX_CHECKPOINT_COUNT || excessBytes > 0) {
                excessBytes -= HeapSizes.estimateExecution(query);
                releaseCheckpoint(query, "other queries needed the coordinator's memory");
            }
        }
    }

    Collection<Query> getQueries() {
        return Collections.unmodifiableCollection(queries);
    }

    /** Returns the size of both replicas of all checkpoints. */
    long sumSpoolBytes() {
        return queries.stream().mapToLong(Checkpoints::getSpoolBytes).sum();
    }

    /** Releases the checkpoints with the least work first, until {@code neededBytes} are freed. Returns the bytes freed. */
    long releaseSpace(long neededBytes) {
        long freedBytes = 0;
        for (Query query : listCheapestFirst()) {
            if (freedBytes < neededBytes && getSpoolBytes(query) > 0) {
                freedBytes += getSpoolBytes(query);
                releaseCheckpoint(query, "spool space was short");
            }
        }
        return freedBytes;
    }

    private List<Query> listCheapestFirst() {
        return queries.stream()
                .sorted(Comparator.comparingLong(Checkpoints::getSavedTaskMillis))
                .toList();
    }

    private void releaseCheckpoint(Query query, String reason) {
        queries.remove(query);
        context.getLog().append(new CheckpointReleased(query.getId(), reason));
    }

    private static long getSpoolBytes(Query query) {
        return ClusterState.REPLICA_COUNT * query.sumSavedBytes(StageState::isConsumed);
    }

    private static long getSavedTaskMillis(Query query) {
        return query.sumTotals(StageTotals::savedSlotMillis);
    }
}
