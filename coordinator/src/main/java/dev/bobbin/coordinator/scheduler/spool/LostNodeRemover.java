package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.SpoolNodeForgotten;
import dev.bobbin.coordinator.state.StageState;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes the spool nodes that are not expected to return from the log, so that a new leader neither awaits them nor counts their
 * capacity. A node stays while it holds a replica of a needed object.
 */
final class LostNodeRemover {
    private static final long CHECK_INTERVAL_MILLIS = 5000;

    private final LeaderContext context;
    private final SpoolNodes nodes;
    private long nextCheckMillis = Long.MIN_VALUE;

    LostNodeRemover(LeaderContext context, SpoolNodes nodes) {
        this.context = context;
        this.nodes = nodes;
    }

    void removeLostNodes() {
        if (context.getMillis() < nextCheckMillis || !nodes.canWrite()) {
            return;
        }
        nextCheckMillis = context.getMillis() + CHECK_INTERVAL_MILLIS;
        Set<RemoteSpoolNode> lostNodes =
                nodes.getAll().stream().filter(this::isLost).collect(Collectors.toCollection(LinkedHashSet::new));
        if (lostNodes.isEmpty()) {
            return;
        }
        context.getState().getQueries().stream()
                .flatMap(query -> query.getStages().stream())
                .filter(StageState::isNeeded)
                .flatMap(stage -> stage.getRetainedObjects().stream())
                .flatMap(object -> object.replicas().stream())
                .forEach(replica -> lostNodes.remove(nodes.getNode(replica)));
        for (RemoteSpoolNode node : lostNodes) {
            context.getLog().append(new SpoolNodeForgotten(node.getId()), () -> {
                // A node that has connected meanwhile is registered by a later record.
                if (!node.isConnected()) {
                    nodes.removeNode(node);
                }
            });
        }
    }

    private boolean isLost(RemoteSpoolNode node) {
        return !node.isConnected()
                && !nodes.isInstalled(node)
                && nodes.isAbsentFor(node, context.getSettings().objectLossTimeoutMillis());
    }
}
