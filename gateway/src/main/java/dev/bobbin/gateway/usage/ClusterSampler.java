package dev.bobbin.gateway.usage;

import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.util.Deadline;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps, for each minute, the peak of each cluster's spool and its unhealthy nodes. Saving a sample twice has no effect. */
final class ClusterSampler {
    static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final Set<String> UNHEALTHY_STATES = Set.of("SUSPECTED", "QUARANTINED", "DEAD");
    /** Above this count of either kind, as while the store is down, the oldest samples are dropped. */
    private static final int MAX_UNSAVED_COUNT = 20_000;

    /** The time in which a failover ends, and in which the nodes then reconnect to the new leader. */
    private static final Duration FAILOVER_TIME = Duration.ofSeconds(10);

    /** @param reconnectionDeadline until then, the leader takes a node that has not found it yet for dead or suspected */
    private record Term(long number, Deadline reconnectionDeadline) {}

    private record Key(long minuteMillis, String clusterId) {
        static final Comparator<Key> ORDER =
                Comparator.comparingLong(Key::minuteMillis).thenComparing(Key::clusterId);
    }

    private record SpoolSample(long usedBytes, long capacityBytes) {
        SpoolSample selectMaximum(SpoolSample other) {
            return new SpoolSample(Math.max(usedBytes, other.usedBytes), Math.max(capacityBytes, other.capacityBytes));
        }
    }

    private record NodeSample(Key key, String nodeId, String state, String role, String rack) {}

    private final Database database;
    private final Map<String, Term> termsByCluster = new ConcurrentHashMap<>();
    // One order for all gateways, so that their transactions cannot deadlock.
    private final ConcurrentSkipListMap<Key, SpoolSample> spoolSamples = new ConcurrentSkipListMap<>(Key.ORDER);
    private final ConcurrentSkipListSet<NodeSample> nodeSamples =
            new ConcurrentSkipListSet<>(Comparator.comparing(NodeSample::key, Key.ORDER)
                    .thenComparing(NodeSample::nodeId)
                    .thenComparing(NodeSample::state));

    ClusterSampler(Database database) {
        this.database = database;
    }

    /** Records the cluster itself as an unhealthy node, if its time without a leader exceeds that of a failover. */
    void addOutage(String clusterId, Duration outageDuration, long nowMillis) {
        if (outageDuration.compareTo(FAILOVER_TIME) > 0) {
            nodeSamples.add(new NodeSample(createKey(clusterId, nowMillis), "(all)", "NO LEADER", "coordinator", ""));
            dropOldestSamples();
        }
    }

    private static Key createKey(String clusterId, long nowMillis) {
        return new Key(nowMillis / MINUTE_MILLIS * MINUTE_MILLIS, clusterId);
    }

    void addSample(LeaderReport report, long nowMillis) {
        Key key = createKey(report.clusterId(), nowMillis);
        boolean reconnected = termsByCluster
                .merge(
                        report.clusterId(),
                        new Term(report.term(), Deadline.after(Duration.ZERO)),
                        (known, next) -> known.number() == next.number()
                                ? known
                                : new Term(next.number(), Deadline.after(FAILOVER_TIME)))
                .reconnectionDeadline()
                .hasPassed();
        spoolSamples.merge(
                key, new SpoolSample(report.spoolUsedBytes(), report.spoolCapacityBytes()), SpoolSample::selectMaximum);
        Stream.ofNullable(report.nodes())
                .flatMap(List::stream)
                .filter(node -> UNHEALTHY_STATES.contains(node.state()))
                .filter(node -> reconnected || node.role().equals("coordinator"))
                .forEach(node ->
                        nodeSamples.add(new NodeSample(key, node.nodeId(), node.state(), node.role(), node.rack())));
        dropOldestSamples();
    }

    private void dropOldestSamples() {
        while (spoolSamples.size() > MAX_UNSAVED_COUNT) {
            spoolSamples.pollFirstEntry();
        }
        while (nodeSamples.size() > MAX_UNSAVED_COUNT) {
            nodeSamples.pollFirst();
        }
    }

    void saveSamples() {
        SortedMap<Key, SpoolSample> spools = spoolSamples.clone();
        database.updateAll(
                """
                INSERT INTO spool_sample AS saved VALUES (?, ?, ?, ?) ON CONFLICT (minute_millis, cluster_id) DO UPDATE SET
                    used_bytes = excluded.used_bytes, capacity_bytes = excluded.capacity_bytes
                WHERE excluded.used_bytes >= saved.used_bytes""",
                spools.entrySet().stream()
                        .<@Nullable Object[]>map(entry -> new @Nullable Object[] {
                            entry.getKey().minuteMillis(),
                            entry.getKey().clusterId(),
                            entry.getValue().usedBytes(),
                            entry.getValue().capacityBytes()
                        })
                        .toList());
        spools.forEach(spoolSamples::remove);
        List<NodeSample> nodes = List.copyOf(nodeSamples);
        database.updateAll(
                "INSERT INTO unhealthy_node_sample VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT (minute_millis, cluster_id, node_id, node_state) DO NOTHING",
                nodes.stream()
                        .<@Nullable Object[]>map(node -> new @Nullable Object[] {
                            node.key().minuteMillis(),
                            node.key().clusterId(),
                            node.nodeId(),
                            node.state(),
                            node.role(),
                            node.rack()
                        })
                        .toList());
        nodes.forEach(nodeSamples::remove);
    }
}
