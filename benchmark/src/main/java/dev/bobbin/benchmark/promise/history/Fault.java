package dev.bobbin.benchmark.promise.history;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.List;

/**
 * @param interval from the first signal until the nodes run again
 * @param affectedObjects by query ID, the objects that the fault may have destroyed or made unreachable. It is empty unless the
 *     kind {@linkplain FaultKind#endangersReplicas endangers replicas}.
 */
public record Fault(
        FaultKind kind,
        List<String> nodeIds,
        Interval interval,
        ImmutableSetMultimap<String, SpoolObject> affectedObjects) {
    public Fault(FaultKind kind, List<String> nodeIds, Interval interval) {
        this(kind, nodeIds, interval, ImmutableSetMultimap.of());
    }

    boolean affectsCluster(String cluster) {
        return nodeIds.stream().anyMatch(nodeId -> nodeId.startsWith(cluster + "-"));
    }
}
