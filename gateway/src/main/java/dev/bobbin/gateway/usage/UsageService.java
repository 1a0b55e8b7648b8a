package dev.bobbin.gateway.usage;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.transfer.OutageMonitor;
import dev.bobbin.gateway.util.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the background tasks that record usage and send events, and answers requests for a period's usage. */
public final class UsageService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UsageService.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

    private final Database database;
    private final ClusterSampler sampler;
    private final Map<String, EventSink> sinksByName = new TreeMap<>();
    private final List<PeriodicTask> tasks = new ArrayList<>();

    public UsageService(
            Configuration configuration, Database database, ClusterRegistry clusters, OutageMonitor outages) {
        this.database = database;
        sampler = new ClusterSampler(database);
        configuration
                .find(GatewayConfig.EVENTS_FILE)
                .ifPresent(file -> sinksByName.put("file", new FileEventSink(file)));
        configuration
                .find(GatewayConfig.EVENTS_URI)
                .ifPresent(uri -> sinksByName.put(
                        "http", new HttpEventSink(uri, configuration.find(GatewayConfig.EVENTS_SECRET))));
        UsageRecorder recorder = new UsageRecorder(database, List.copyOf(sinksByName.keySet()));
        Duration retention = configuration.get(GatewayConfig.HISTORY_RETENTION);

        tasks.add(new PeriodicTask(
                "record-usage", POLL_INTERVAL, () -> recorder.recordBatch(System.currentTimeMillis())));
        tasks.add(new PeriodicTask(
                "sample-clusters",
                POLL_INTERVAL,
                () -> clusters.getAll().forEach(cluster -> sampleCluster(cluster, outages))));
        tasks.add(new PeriodicTask("save-samples", SAVE_INTERVAL, () -> {
            recorder.deleteRowsBefore(clusters.getExpiryEpochMillis(retention));
            sampler.saveSamples();
        }));
        sinksByName.forEach((name, sink) -> {
            EventSender sender = new EventSender(database, name, sink);
            tasks.add(new PeriodicTask(
                    "send-events-" + name, POLL_INTERVAL, () -> sender.sendBatch(System.currentTimeMillis())));
        });
        tasks.forEach(PeriodicTask::start);
    }

    private void sampleCluster(Cluster cluster, OutageMonitor outages) {
        Optional<LeaderReport> report = cluster.getLeader().findReport();
        if (report.isPresent()) {
            sampler.addSample(report.get(), System.currentTimeMillis());
        } else if (!outages.isReachedElsewhere(cluster)) {
            sampler.addOutage(cluster.getId(), cluster.getLeader().getOutageDuration(), System.currentTimeMillis());
        }
    }

    /** Returns the usage from the minute of {@code fromEpochMillis} up to, but excluding, {@code toEpochMillis}. */
    public UsageReport readReport(long fromEpochMillis, long toEpochMillis) {
        saveSamplesIfPossible();
        return new UsageReader(
                        database, fromEpochMillis - fromEpochMillis % ClusterSampler.MINUTE_MILLIS, toEpochMillis)
                .readReport();
    }

    private void saveSamplesIfPossible() {
        try {
            sampler.saveSamples();
        } catch (StoreUnavailableException e) {
            LOG.warn("The latest samples of the clusters were not saved: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::stop);
        sinksByName.values().forEach(EventSink::close);
        tasks.forEach(PeriodicTask::close);
        saveSamplesIfPossible();
    }
}
