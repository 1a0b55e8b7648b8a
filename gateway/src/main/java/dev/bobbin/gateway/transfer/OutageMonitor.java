package dev.bobbin.gateway.transfer;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a lost cluster from one that only this gateway is cut off from. A gateway that reaches no leader inserts a row into the store, and
 * any that reaches one deletes it. The cluster is lost once the same row has stayed for {@code gateway.failover-timeout}.
 */
public final class OutageMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutageMonitor.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);

    /** A shorter failover causes no write. */
    private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(1);

    /** The time in which a working leader answers a request, and in which a gateway that reaches it deletes the row. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MAX_STATE_AGE = Duration.ofSeconds(10);
    private static final String INSERT =
            "INSERT INTO cluster_outage (cluster_id, outage_id, declared_lost) VALUES (?, ?, ?) ON CONFLICT (cluster_id) DO ";

    private record OutageRow(String clusterId, String outageId, boolean declaredLost) {}

    /** @param refutationExpiry until when the deletion of the previous row shows that another gateway reaches the leader */
    private record Outage(String outageId, Deadline lossDeadline, Deadline refutationExpiry) {}

    private final Database database;
    private final ClusterRegistry clusters;
    private final Duration lossTimeout;
    private final Map<String, Outage> outages = new ConcurrentHashMap<>();

    /** When each row that declares a loss was first read. Only the thread of {@code task} accesses it. */
    private final Map<OutageRow, Long> declarationNanoTimes = new HashMap<>();

    private final PeriodicTask task;
    private volatile Deadline stateExpiry = Deadline.after(MAX_STATE_AGE);

    public OutageMonitor(Configuration configuration, Database database, ClusterRegistry clusters) {
        this.database = database;
        this.clusters = clusters;
        lossTimeout = Comparators.max(RESPONSE_TIMEOUT, configuration.get(GatewayConfig.FAILOVER_TIMEOUT));
        task = new PeriodicTask("monitor-outages", INTERVAL, this::updateOutages).start();
    }

    /** Makes {@code cluster} count as lost until a gateway reaches its leader. */
    public void declareLost(Cluster cluster) {
        database.update(
                INSERT + "UPDATE SET declared_lost = TRUE",
                cluster.getId(),
                UUID.randomUUID().toString(),
                true);
        task.trigger();
    }

    /** Returns whether another gateway reaches the leader that this one does not. */
    public boolean isReachedElsewhere(Cluster cluster) {
        Outage outage = outages.get(cluster.getId());
        return outage != null && !outage.refutationExpiry().hasPassed();
    }

    /** Returns whether {@code cluster} is lost, or the store cannot tell. */
    public boolean mayBeLost(Cluster cluster) {
        return cluster.isLost() || stateExpiry.hasPassed();
    }

    private void updateOutages() {
        long readNanoTime = System.nanoTime();
        Map<String, OutageRow> rows = Maps.uniqueIndex(
                database.query(
                        "SELECT cluster_id, outage_id, declared_lost FROM cluster_outage",
                        row -> new OutageRow(row.getString(1), row.getString(2), row.getBoolean(3))),
                OutageRow::clusterId);
        declarationNanoTimes.keySet().retainAll(rows.values());
        rows.values().stream()
                .filter(OutageRow::declaredLost)
                .forEach(row -> declarationNanoTimes.putIfAbsent(row, System.nanoTime()));
        if (stateExpiry.hasPassed()) {
            // No gateway could delete a row while the store was down.
            outages.replaceAll((_, outage) -> new Outage(
                    outage.outageId(),
                    Deadline.after(Comparators.max(
                            RESPONSE_TIMEOUT, outage.lossDeadline().getRemaining())),
                    outage.refutationExpiry()));
        }
        for (Cluster cluster : clusters.getAll()) {
            boolean lost = updateOutage(cluster, rows.get(cluster.getId()), readNanoTime);
            if (lost && !cluster.isLost()) {
                LOG.warn(
                        "Cluster {} is lost. Its reads that have delivered no row move to other clusters",
                        cluster.getId());
            }
            cluster.setLost(lost);
        }
        stateExpiry = Deadline.after(MAX_STATE_AGE);
    }

    /** Returns whether {@code cluster} is lost. */
    private boolean updateOutage(Cluster cluster, @Nullable OutageRow storedRow, long readNanoTime) {
        Duration silence = cluster.getLeader().getOutageDuration();
        if (cluster.getLeader().findReport().isPresent() && silence.compareTo(RESPONSE_TIMEOUT) < 0) {
            outages.remove(cluster.getId());
            if (storedRow != null && isRefuted(cluster, storedRow)) {
                database.update(
                        "DELETE FROM cluster_outage WHERE cluster_id = ? AND declared_lost = ?",
                        cluster.getId(),
                        storedRow.declaredLost());
            }
            return false;
        }
        OutageRow row = storedRow;
        if (row == null) {
            if (silence.compareTo(MIN_OUTAGE_DURATION) < 0) {
                return false;
            }
            row = new OutageRow(cluster.getId(), UUID.randomUUID().toString(), false);
            if (database.update(INSERT + "NOTHING", row.clusterId(), row.outageId(), false) == 0) {
                return false;
            }
        }
        Outage outage = outages.get(cluster.getId());
        if (outage == null || !outage.outageId().equals(row.outageId())) {
            outage = new Outage(
                    row.outageId(),
                    Deadline.after(lossTimeout),
                    Deadline.after(outage == null ? Duration.ZERO : RESPONSE_TIMEOUT));
            outages.put(cluster.getId(), outage);
        }
        return row.declaredLost() || readNanoTime - outage.lossDeadline().nanoTime() > 0;
    }

    /** The present report can predate the loss by a probe's timeout. An undeclared row is inserted again, but a declaration is not. */
    private boolean isRefuted(Cluster cluster, OutageRow row) {
        Long declarationNanoTime = declarationNanoTimes.get(row);
        return declarationNanoTime == null || cluster.getLeader().hasReportSince(declarationNanoTime);
    }

    @Override
    public void close() {
        task.close();
    }
}
