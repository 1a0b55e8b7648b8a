package dev.bobbin.coordinator.scheduler.term;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes of one role that keep failing. It is keyed by node ID, so that reconnecting resets nothing. */
public final class Quarantine {
    public static final int FAILURE_COUNT = 5;

    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

    /** At most one node in this many is quarantined. */
    private static final int LIMIT_DIVISOR = 3;

    private record FailureStreak(int count, long firstReportMillis) {}

    private final LeaderContext context;
    private final IntSupplier nodeCount;
    private final Consumer<String> onChanged;
    private final Map<String, FailureStreak> streaksByNodeId = new HashMap<>();
    private final Set<String> nodeIds = new HashSet<>();

    /** @param onChanged receives the ID of a node whose quarantine has started or ended */
    public Quarantine(LeaderContext context, IntSupplier nodeCount, Consumer<String> onChanged) {
        this.context = context;
        this.nodeCount = nodeCount;
        this.onChanged = onChanged;
    }

    public boolean contains(String nodeId) {
        return nodeIds.contains(nodeId);
    }

    public void recordSuccess(String nodeId) {
        streaksByNodeId.remove(nodeId);
    }

    /** Counts work that failed on the node and succeeded on another. */
    public void recordFailure(String nodeId) {
        recordFailure(nodeId, context.getMillis());
    }

    /** One short stall fails all concurrent work, so the failure that starts a quarantine must be of work that began after the first was known. */
    public void recordFailure(String nodeId, long workStartMillis) {
        FailureStreak streak = streaksByNodeId.merge(
                nodeId,
                new FailureStreak(1, context.getMillis()),
                (previous, _) -> new FailureStreak(previous.count() + 1, previous.firstReportMillis()));
        if (streak.count() >= FAILURE_COUNT && workStartMillis >= streak.firstReportMillis()) {
            add(nodeId, "keeps failing work that succeeds elsewhere");
        }
    }

    public void add(String nodeId, String reason) {
        if (nodeIds.size() >= nodeCount.getAsInt() / LIMIT_DIVISOR || !nodeIds.add(nodeId)) {
            return;
        }
        long durationMillis = context.getSettings().quarantineMillis();
        LOG.warn("Node {} {}; quarantined for {} ms", nodeId, reason, durationMillis);
        onChanged.accept(nodeId);
        context.schedule(durationMillis, () -> {
            nodeIds.remove(nodeId);
            streaksByNodeId.remove(nodeId);
            onChanged.accept(nodeId);
        });
    }
}
