package dev.bobbin.spool.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.core.error.Failure;
import dev.bobbin.spool.SpoolEndpoint;
import dev.bobbin.spool.SpoolErrorCode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes that one write may use, and how the used ones failed. The lock of its {@link ReplicatedStream} guards it. */
final class WriteCandidates {
    private static final int MAX_USES_PER_NODE = 2;

    private final SuspectNodes suspects;
    private final Multiset<String> usedNodeIds = HashMultiset.create();
    private final Map<String, String> failuresByNodeId = new LinkedHashMap<>();
    private final Set<String> faultyNodeIds = new LinkedHashSet<>();
    private List<SpoolEndpoint> nodes;
    private boolean spaceRefused;

    WriteCandidates(List<SpoolEndpoint> nodes, SuspectNodes suspects) {
        this.nodes = List.copyOf(nodes);
        this.suspects = suspects;
    }

    /** Replaces the candidates. A node that has failed may be among the new ones. */
    void replaceAll(List<SpoolEndpoint> newNodes) {
        nodes = List.copyOf(newNodes);
        usedNodeIds.clear();
        spaceRefused = false;
    }

    /**
     * Returns the node for another replica: preferably an unused one, then one on another rack, then one that is not suspect.
     *
     * @param replicas the nodes that the write keeps
     * @param excluded another node that it must not get
     */
    Optional<SpoolEndpoint> takeNode(List<SpoolEndpoint> replicas, @Nullable SpoolEndpoint excluded) {
        Optional<SpoolEndpoint> best = nodes.stream()
                .filter(node -> countUses(node) < MAX_USES_PER_NODE)
                .filter(node -> excluded == null || !excluded.nodeId().equals(node.nodeId()))
                .filter(node ->
                        replicas.stream().noneMatch(replica -> replica.nodeId().equals(node.nodeId())))
                .min(Comparator.comparingInt(this::countUses)
                        .thenComparing(node -> sharesRack(node, replicas))
                        .thenComparing(suspects::contains));
        best.ifPresent(node -> usedNodeIds.add(node.nodeId()));
        return best;
    }

    boolean hasSpareOnOtherRack(List<SpoolEndpoint> replicas) {
        return nodes.stream().anyMatch(node -> countUses(node) == 0 && !sharesRack(node, replicas));
    }

    private static boolean sharesRack(SpoolEndpoint node, List<SpoolEndpoint> replicas) {
        return replicas.stream().anyMatch(replica -> replica.rack().equals(node.rack()));
    }

    boolean hasHealthySpare() {
        return nodes.stream().anyMatch(node -> countUses(node) == 0 && !suspects.contains(node));
    }

    void recordFailure(SpoolEndpoint node, Failure failure) {
        failuresByNodeId.put(node.nodeId(), failure.message());
        if (failure.hasCode(SpoolErrorCode.SPOOL_FULL)) {
            spaceRefused = true;
            usedNodeIds.setCount(node.nodeId(), MAX_USES_PER_NODE);
        } else if (!failure.hasCode(SpoolErrorCode.SPOOL_NODE_DRAINING)) {
            suspects.add(node);
            recordFault(node);
        }
    }

    void recordFault(SpoolEndpoint node) {
        faultyNodeIds.add(node.nodeId());
    }

    List<String> listFaultyNodeIds() {
        return List.copyOf(faultyNodeIds);
    }

    /** Returns whether one of the present candidates was full. */
    boolean wasSpaceRefused() {
        return spaceRefused;
    }

    String describeFailures() {
        return failuresByNodeId.toString();
    }

    private int countUses(SpoolEndpoint node) {
        return usedNodeIds.count(node.nodeId());
    }
}
