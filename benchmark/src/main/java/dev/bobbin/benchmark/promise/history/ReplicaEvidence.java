package dev.bobbin.benchmark.promise.history;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which losses and recomputations of one query are explained by the objects that faults affected. */
final class ReplicaEvidence {
    private final Observation observation;
    private final List<Fault> spoolFaults;

    ReplicaEvidence(History history, Observation observation) {
        this.observation = observation;
        this.spoolFaults = history.listFaultsDuring(observation).stream()
                .filter(fault -> fault.kind().affectsSpool())
                .toList();
    }

    /** Returns the most times that both replicas of one task's output may have been destroyed. */
    int countMaxLosses() {
        Multiset<SpoolObject> objects = collectObjects(this::mayDestroyBothReplicas);
        return objects.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElse(0);
    }

    boolean hasAbsentObject() {
        return !collectObjects(fault -> fault.kind().makesBothReplicasAbsent()).isEmpty();
    }

    /**
     * Each fault explains one recomputation of each object that it affected. The objects of consumed stages are not repaired, so
     * after several spool faults the stages that precede an affected one may be recomputed too.
     */
    Optional<String> findUnexplainedRecomputation(AttemptAudit attempts) {
        Multiset<SpoolObject> objects =
                collectObjects(fault -> fault.kind().makesBothReplicasAbsent() || mayDestroyBothReplicas(fault));
        int ancestorStageCount = spoolFaults.size() > 1
                ? objects.stream().mapToInt(SpoolObject::stageId).max().orElse(0)
                : 0;
        Multiset<String> taskIds =
                objects.stream().map(SpoolObject::formatTaskId).collect(toImmutableMultiset());
        List<String> unexplainedTaskIds = attempts.delayedTasks().stream()
                .filter(task -> AttemptAudit.countReruns(task)
                        > (task.getFirst().parseStageId() < ancestorStageCount
                                ? spoolFaults.size()
                                : taskIds.count(task.getFirst().taskId())))
                .map(task -> task.getFirst().taskId())
                .sorted()
                .toList();
        if (!unexplainedTaskIds.isEmpty()) {
            return Optional.of("the tasks %s ran again although a replica survived".formatted(unexplainedTaskIds));
        }
        long maxCount = ancestorStageCount > 0 ? spoolFaults.size() * attempts.taskCount() : objects.size();
        return attempts.recomputedTaskCount() > maxCount
                ? Optional.of("%d tasks were recomputed, but faults explain at most %d"
                        .formatted(attempts.recomputedTaskCount(), maxCount))
                : Optional.empty();
    }

    /** A corrupt replica stays unnoticed until it is read, so a later fault of another spool node may take the last good one. */
    private boolean mayDestroyBothReplicas(Fault fault) {
        return fault.kind() == FaultKind.WIPE_ALL_SPOOLS
                || (fault.kind().corruptsReplicas()
                        && spoolFaults.stream()
                                .anyMatch(other -> !other.nodeIds().equals(fault.nodeIds())
                                        && other.interval().endMillis()
                                                >= fault.interval().startMillis()));
    }

    private Multiset<SpoolObject> collectObjects(Predicate<Fault> filter) {
        return spoolFaults.stream().filter(filter).flatMap(this::streamObjects).collect(toImmutableMultiset());
    }

    /** If the client shows only the ID of a gateway's queue, any object may be the query's. */
    private Stream<SpoolObject> streamObjects(Fault fault) {
        return observation.findCluster().isEmpty()
                ? fault.affectedObjects().values().stream()
                : observation.queryIds().stream().flatMap(queryId -> fault.affectedObjects().get(queryId).stream());
    }
}
