package dev.bobbin.coordinator.node;

import com.google.common.base.Suppliers;
import com.google.common.io.Closer;
import dev.bobbin.coordinator.CoordinatorHeap;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.MembershipService;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.api.QueryService;
import dev.bobbin.coordinator.log.DiskWatermark;
import dev.bobbin.coordinator.log.LogListener;
import dev.bobbin.coordinator.log.RaftLog;
import dev.bobbin.coordinator.planning.OutOfMemoryHandler;
import dev.bobbin.coordinator.scheduler.CatalogChanges;
import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.scheduler.QueryPlanning;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.scheduler.SchedulerSettings;
import dev.bobbin.coordinator.scheduler.leader.Coordinator;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.rpc.membership.CoordinatorDiscovery;
import dev.bobbin.spool.client.SpoolClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link Coordinator} state machine to its thread, the Raft log and the RPC port. */
public final class ReplicatedCoordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedCoordinator.class);

    private static final Duration GAUGE_CACHE_TIME = Duration.ofMillis(500);
    private static final long GAUGE_TIMEOUT_SECONDS = 5;

    private final Configuration configuration;
    private final RpcTransport transport;
    private final Consumer<Throwable> onFatalError;
    private final SchedulerThread scheduler;
    private final CoordinatorMetrics metrics;
    private final RaftLog log;
    private final Coordinator coordinator;
    private final QueryService queryService;
    private volatile boolean closed;
    /** The term of this coordinator's latest entry, and when it was proposed. Confined to the scheduler thread. */
    private long proposalTerm = -1;

    private long proposalNanos;

    public ReplicatedCoordinator(
            Configuration configuration,
            RpcTransport transport,
            CoordinatorDiscovery discovery,
            SpoolClient spoolClient,
            QueryPlanning planning,
            CatalogChanges catalogChanges,
            MeterRegistry registry,
            OutOfMemoryHandler outOfMemory,
            Consumer<Throwable> onFatalError)
            throws IOException {
        SchedulerSettings settings = SchedulerSettings.from(configuration, SchedulerSettings.DEFAULT_CHUNK_BYTES);
        this.configuration = configuration;
        this.transport = transport;
        this.onFatalError = onFatalError;
        this.scheduler = new SchedulerThread(this::onSchedulerFailure, outOfMemory);
        this.metrics = new CoordinatorMetrics(registry, scheduler);
        RaftLog raftLog = new RaftLog(configuration, transport, discovery, new Listener());
        this.log = raftLog;
        this.coordinator =
                new Coordinator(settings, scheduler, new TimedLog(), planning, catalogChanges, spoolClient::pingNode);
        QueryService service = new SchedulerQueryService(
                coordinator,
                scheduler,
                spoolClient,
                () -> raftLog.findProblem().orElse(ClusterStatus.STANDBY_REASON),
                settings.unavailableTimeoutMillis());
        this.queryService = service;
        metrics.registerGauges(Suppliers.memoizeWithExpiration(
                () -> service.getClusterStatus()
                        .orTimeout(GAUGE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join(),
                GAUGE_CACHE_TIME));
    }

    public void start(
            Service<?> mountService, Service<?> tokenService, Service<?> discoveryService, DiskWatermark watermark)
            throws IOException {
        ControlServices control = new ControlServices(coordinator, scheduler);
        transport.listen(
                configuration.get(NodeConfig.RPC_PORT),
                List.of(
                        log.getService(),
                        control.createWorkerService(),
                        control.createSpoolService(),
                        mountService,
                        tokenService,
                        discoveryService));
        log.start(watermark);
    }

    public MembershipService getMembership() {
        return log.getMembership();
    }

    public QueryService getQueryService() {
        return queryService;
    }

    @Override
    public void close() throws IOException {
        closed = true;
        try (Closer closer = Closer.create()) {
            closer.register(scheduler::close);
            closer.register(log::close);
            scheduler.execute(coordinator::onDeposed);
        }
    }

    /** The leader's unreplicated state can be rebuilt, so a defect in it costs one failover. */
    private void onSchedulerFailure(Throwable cause) {
        if (cause instanceof VirtualMachineError) {
            handleFatalError(cause);
        }
        LOG.error("The scheduler failed; giving up the leadership", cause);
        coordinator.onDeposed();
        log.stepDown();
    }

    /** A coordinator whose log or replicated state is broken must not answer, and must not appear healthy. */
    private void handleFatalError(Throwable cause) {
        if (!closed) {
            try {
                LOG.error("The coordinator cannot continue", cause);
            } finally {
                onFatalError.accept(cause);
            }
        }
    }

    private final class TimedLog implements ReplicatedLog {
        @Override
        public void append(LogEntry entry) {
            proposalTerm = entry.term();
            proposalNanos = System.nanoTime();
            log.append(entry);
        }

        @Override
        public List<NodeStatus> describePeers() {
            return log.describePeers();
        }

        @Override
        public OptionalLong findLatestPeerEpochMillis() {
            return log.findLatestPeerEpochMillis();
        }

        @Override
        public void handOverIf(Predicate<Connectivity> condition) {
            log.handOverIf(condition);
        }

        @Override
        public void stepDown() {
            log.stepDown();
        }
    }

    private final class Listener implements LogListener {
        @Override
        public void onElected(long term) {
            scheduler.execute(() -> coordinator.onElected(term));
        }

        @Override
        public void onDeposed() {
            scheduler.execute(coordinator::onDeposed);
        }

        @Override
        public void onCommitted(LogEntry entry) {
            scheduler.execute(() -> {
                if (entry.term() == proposalTerm) {
                    metrics.recordOwnEntry(entry, Duration.ofNanos(System.nanoTime() - proposalNanos));
                }
                try {
                    coordinator.onCommitted(entry);
                    CoordinatorHeap.POOL.setRetainedBytes(coordinator.getRetainedBytes());
                } catch (Coordinator.ApplyFailedException e) {
                    handleFatalError(e);
                }
            });
        }

        @Override
        public void onSnapshotInstalled(ClusterState.Snapshot snapshot) {
            scheduler.execute(() -> coordinator.onSnapshotInstalled(snapshot));
        }

        @Override
        public CompletableFuture<ClusterState.Snapshot> createSnapshot() {
            return CompletableFuture.supplyAsync(() -> coordinator.getState().createSnapshot(), scheduler);
        }

        @Override
        public CompletableFuture<Connectivity> getConnectivity() {
            return CompletableFuture.supplyAsync(coordinator::getConnectivity, scheduler);
        }

        @Override
        public void onFatalError(Throwable cause) {
            handleFatalError(cause);
        }
    }
}
