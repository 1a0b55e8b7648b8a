package dev.bobbin.benchmark.promise.deployment;

import static com.google.common.base.Preconditions.checkState;

import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.core.config.Units;
import dev.bobbin.spool.node.SpoolNode;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.SmallDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes of {@code bobbin up}. With HAProxy, clients use other gateways than the supervised ones. */
public final class Deployment implements AutoCloseable {
    private final ProcessCluster processes;
    private final CommitBreakpoint breakpoint;
    private final Thread stopHook = new Thread(this::stopProxy);
    private @Nullable ProxiedGateways proxy;
    private @Nullable FaultyObjectStore objectStore;

    public Deployment(Path stateDirectory, List<String> upOptions) throws IOException {
        breakpoint = new CommitBreakpoint(stateDirectory.toAbsolutePath().resolve("breakpoints"));
        processes = ProcessCluster.start(
                stateDirectory,
                Stream.concat(upOptions.stream(), Stream.of(breakpoint.createOption()))
                        .toArray(String[]::new));
        Runtime.getRuntime().addShutdownHook(stopHook);
    }

    /** Sets up the parts of the deployment that the selected fault kinds require. */
    public void prepare(FaultOptions options) throws IOException, InterruptedException {
        if (options.haproxyConfiguration != null) {
            proxy = new ProxiedGateways();
            proxy.start(processes.getNodes(Role.GATEWAY).getFirst(), options.haproxyConfiguration);
        }
        if (options.maxLiveQueryCount != null) {
            limitLiveQueries(options.maxLiveQueryCount);
        }
        if (options.spoolDiskSize != null) {
            for (LocalNode node : getNodes(Role.SPOOL)) {
                SmallDisk.mountAtNextStart(node, Units.parseSize(options.spoolDiskSize));
                restart(node, true);
            }
        }
        if (options.hasPartitions()) {
            PacketFilter filter = createPacketFilter();
            for (LocalNode node : filter.nodes()) {
                filter.setGroupAtNextStart(node);
                restart(node, false);
            }
        }
    }

    /** The nodes must have started with the store's catalog options. */
    public void attachObjectStore(FaultyObjectStore store) {
        objectStore = store;
        getNodes(Role.COORDINATOR).stream()
                .map(LocalNode::cluster)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(cluster -> FaultyObjectStore.claimWarehouse(processes.awaitLeader(cluster)));
    }

    FaultyObjectStore getObjectStore() {
        return Objects.requireNonNull(objectStore, "objectStore");
    }

    PacketFilter createPacketFilter() {
        return new PacketFilter(
                getNodes().stream().filter(node -> node.role() != Role.GATEWAY).toList());
    }

    private void limitLiveQueries(int maxCount) throws IOException, InterruptedException {
        HttpResponse<String> response =
                putResource("routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": %d}]}".formatted(maxCount));
        checkState(response.statusCode() == 200, "Cannot set the user limit: %s", response.body());
    }

    /** The gateway refuses this with status 409 until it has noticed that the cluster has no leader. */
    void declareLost(String cluster) throws IOException, InterruptedException {
        long deadlineMillis = Interval.readClockMillis() + Duration.ofMinutes(1).toMillis();
        HttpResponse<String> response;
        do {
            response = putResource("clusters/%s/lost".formatted(cluster), "");
        } while (response.statusCode() == 409 && Interval.readClockMillis() < deadlineMillis);
        checkState(response.statusCode() == 200, "Cannot declare cluster %s lost: %s", cluster, response.body());
    }

    private HttpResponse<String> putResource(String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(getUri().resolve("/api/v1/" + path))
                .PUT(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    public URI getUri() {
        return proxy == null ? processes.getUri() : proxy.getUri();
    }

    public List<LocalNode> getNodes(Role role) {
        return role == Role.GATEWAY && proxy != null ? proxy.getNodes() : processes.getNodes(role);
    }

    /** Stops the node gracefully if it runs, starts it, and waits until it has rejoined. */
    public void restart(LocalNode node, boolean wipe) throws IOException {
        if (node.role() == Role.GATEWAY && proxy != null) {
            proxy.restart(node, wipe);
        } else if (wipe) {
            processes.restartWithEmptyDisk(node);
        } else {
            processes.restart(node);
        }
    }

    /** Returns the bytes in the segment files and free files of the spool nodes that run. */
    public long measureSpoolBytes() {
        try {
            long usedBytes = 0;
            for (LocalNode node : getNodes(Role.SPOOL)) {
                if (node.getProcess().isAlive()) {
                    Path directory = SmallDisk.resolveDataDirectory(node);
                    usedBytes += SpoolNode.measureUsedBytes(directory) + DataFiles.measureFreeFileBytes(directory);
                }
            }
            return usedBytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long countHeapRestarts() {
        return processes.countHeapRestarts();
    }

    List<LocalNode> getNodes() {
        return Stream.of(Role.values()).flatMap(role -> getNodes(role).stream()).toList();
    }

    ProcessCluster getProcesses() {
        return processes;
    }

    CommitBreakpoint getBreakpoint() {
        return breakpoint;
    }

    ProxiedGateways getProxy() {
        return Objects.requireNonNull(proxy, "proxy");
    }

    boolean isSupervised(LocalNode node) {
        return node.role() == Role.GATEWAY && proxy == null;
    }

    /** Waits for a leader that can run queries and knows two replicas of every object. */
    void awaitRepair(String cluster) {
        ProcessCluster.waitUntil(
                "cluster %s has a leader and two replicas of each object".formatted(cluster),
                () -> processes
                        .findLeaderStatus(cluster)
                        .filter(status ->
                                status.unavailableReason() == null && status.underReplicatedObjectCount() == 0)
                        .isPresent());
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(stopHook);
        try (processes) {
            stopProxy();
        }
    }

    private void stopProxy() {
        try {
            if (proxy != null) {
                proxy.stop();
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("Cannot stop HAProxy, its gateways or PostgreSQL", e);
        }
    }
}
