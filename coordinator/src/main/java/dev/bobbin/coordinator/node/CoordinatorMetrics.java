package dev.bobbin.coordinator.node;

import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.coordinator.state.LogRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The coordinator's metrics. Only the leader counts log records, so sums over a cluster count each once. */
final class CoordinatorMetrics {
    private final MeterRegistry registry;
    private final Timer commitTime;
    private final Counter registeredQueries;
    private final Counter committedTasks;
    private final Counter repairedReplicas;

    CoordinatorMetrics(MeterRegistry registry, SchedulerThread scheduler) {
        this.registry = registry;
        commitTime = Timer.builder("bobbin.coordinator.log.commit")
                .description("Time from the proposal of a log entry to its commit")
                .publishPercentiles(0.5, 0.99)
                .register(registry);
        registeredQueries = registry.counter("bobbin.coordinator.queries.registered");
        committedTasks = registry.counter("bobbin.coordinator.task.commits");
        repairedReplicas = registry.counter("bobbin.coordinator.replicas.repaired");
        FunctionCounter.builder("bobbin.coordinator.scheduler.busy", scheduler, SchedulerThread::getBusySeconds)
                .baseUnit("seconds")
                .register(registry);
    }

    void registerGauges(Supplier<ClusterStatus> status) {
        registerGauge("leader", status, cluster -> cluster.leader() ? 1 : 0);
        registerGauge("term", status, cluster -> (double) cluster.term());
        registerGauge("queries.queued", status, ClusterStatus::queuedQueryCount);
        registerGauge("queries.running", status, ClusterStatus::runningQueryCount);
        registerGauge("worker.threads", status, ClusterStatus::threadCount);
        registerGauge("worker.threads.desired", status, ClusterStatus::desiredThreadCount);
        registerGauge("attempts.running", status, ClusterStatus::runningAttemptCount);
        registerGauge("tasks.pending", status, ClusterStatus::pendingTaskCount);
        registerGauge("spool.capacity.bytes", status, cluster -> (double) cluster.spoolCapacityBytes());
        registerGauge("spool.used.bytes", status, cluster -> (double) cluster.spoolUsedBytes());
        registerGauge("spool.reserved.bytes", status, cluster -> (double) cluster.spoolReservedBytes());
        registerGauge("objects.under.replicated", status, ClusterStatus::underReplicatedObjectCount);
        for (String role : List.of("worker", "spool")) {
            for (NodeState state : NodeState.values()) {
                Gauge.builder(
                                "bobbin.coordinator.nodes",
                                () -> countNodes(status.get().nodes(), role, state))
                        .tags("role", role, "state", state.name().toLowerCase(Locale.ROOT))
                        .register(registry);
            }
        }
    }

    void recordOwnEntry(LogEntry entry, Duration commitDuration) {
        commitTime.record(commitDuration);
        for (LogRecord record : entry.records()) {
            switch (record) {
                case LogRecord.QueryRegistered _ -> registeredQueries.increment();
                case LogRecord.TaskCommitted _ -> committedTasks.increment();
                case LogRecord.ReplicaAdded _ -> repairedReplicas.increment();
                case LogRecord.QueryFailed failed ->
                    registry.counter(
                                    "bobbin.coordinator.queries.stopped",
                                    "error",
                                    failed.failure().name())
                            .increment();
                case LogRecord.AttemptEnded ended ->
                    registry.counter(
                                    "bobbin.coordinator.attempts.ended",
                                    "state",
                                    ended.attempt().state().name().toLowerCase(Locale.ROOT))
                            .increment();
                default -> {}
            }
        }
    }

    private void registerGauge(String name, Supplier<ClusterStatus> status, ToDoubleFunction<ClusterStatus> value) {
        Gauge.builder("bobbin.coordinator." + name, () -> value.applyAsDouble(status.get()))
                .register(registry);
    }

    private static long countNodes(List<NodeStatus> nodes, String role, NodeState state) {
        return nodes.stream()
                .filter(node -> node.role().equals(role) && node.state() == state)
                .count();
    }
}
