package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Plans one round of moves from nearly full nodes to much emptier ones. A write needs two nodes with free space, and a repair can leave
 * all of it on the node that was absent.
 */
final class SpaceBalancer {
    record Move(RemoteSpoolNode source, RemoteSpoolNode target) {}

    private static final double MIN_SOURCE_FRACTION = 0.8;

    /** After a move, the source is still fuller than the target by this fraction, so that no replica moves back. */
    private static final double MIN_FRACTION_DIFFERENCE = 0.1;

    private final SpoolNodes nodes;
    private final boolean hasStrandedSpace;
    private final double minFractionDifference;

    /** The bytes that the planned moves add to each node; negative for a source. */
    private final Map<RemoteSpoolNode, Long> plannedBytes = new HashMap<>();

    SpaceBalancer(SpoolNodes nodes) {
        this.nodes = nodes;
        var writableBytes = nodes.getWritable().stream()
                .mapToLong(RemoteSpoolNode::getWritableBytes)
                .summaryStatistics();
        hasStrandedSpace = writableBytes.getMax() > writableBytes.getSum() - writableBytes.getMax();
        minFractionDifference = hasStrandedSpace ? 0 : MIN_FRACTION_DIFFERENCE;
    }

    /** Returns whether one node has more free space than all others together, so that no write can use the excess. */
    boolean hasStrandedSpace() {
        return hasStrandedSpace;
    }

    boolean isUnbalanced() {
        var fractions = nodes.getWritable().stream()
                .mapToDouble(node -> getUsedFraction(node, 0))
                .summaryStatistics();
        return fractions.getMax() > Math.max(MIN_SOURCE_FRACTION, fractions.getMin() + minFractionDifference);
    }

    /** @param object has two replicas on active nodes, which stay on different racks if they are */
    Optional<Move> planMove(SavedObject object, Predicate<RemoteSpoolNode> acceptable) {
        List<SpoolEndpoint> replicas = object.replicas().stream()
                .sorted(Comparator.comparingDouble(replica -> getUsedFraction(nodes.getNode(replica), 0)))
                .toList();
        return planMove(object, replicas, acceptable).or(() -> planMove(object, replicas.reversed(), acceptable));
    }

    /** Moves the last of {@code replicas}. */
    private Optional<Move> planMove(
            SavedObject object, List<SpoolEndpoint> replicas, Predicate<RemoteSpoolNode> acceptable) {
        RemoteSpoolNode source = nodes.getNode(replicas.getLast());
        if (getUsedFraction(source, 0) <= MIN_SOURCE_FRACTION) {
            return Optional.empty();
        }
        long sizeBytes = object.sizeBytes();
        double maxFraction = getUsedFraction(source, -sizeBytes) - minFractionDifference;
        List<SpoolEndpoint> kept = replicas.subList(0, 1);
        Optional<RemoteSpoolNode> target = nodes.getWritable().stream()
                .filter(node -> getUsedFraction(node, sizeBytes) <= maxFraction
                        && !replicas.contains(node.getEndpoint())
                        && !nodes.isQuarantined(node)
                        && (ReplicaPlacement.isOnOtherRack(node, kept) || !ReplicaPlacement.isOnOtherRack(source, kept))
                        && acceptable.test(node))
                .min(Comparator.comparingDouble(node -> getUsedFraction(node, 0)));
        target.ifPresent(node -> {
            plannedBytes.merge(source, -sizeBytes, Long::sum);
            plannedBytes.merge(node, sizeBytes, Long::sum);
        });
        return target.map(node -> new Move(source, node));
    }

    private double getUsedFraction(RemoteSpoolNode node, long addedBytes) {
        long usedBytes = node.getUsedBytes() + plannedBytes.getOrDefault(node, 0L) + addedBytes;
        return Math.min(1, (double) usedBytes / Math.max(1, node.getCapacityBytes()));
    }
}
