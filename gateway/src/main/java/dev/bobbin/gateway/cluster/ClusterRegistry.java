package dev.bobbin.gateway.cluster;

import com.google.common.collect.Maps;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.JumpFilteredClock;
import dev.bobbin.http.InternalHttpClient;
import dev.bobbin.http.protocol.QuerySummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The clusters that this gateway is connected to. */
public final class ClusterRegistry implements AutoCloseable {
    /** The subdirectory of the data directory for the addresses of changed coordinators. */
    public static final String ADDRESS_DIRECTORY_NAME = "coordinators";

    /** Less than the time for which a drain waits for the gateways to read it. */
    private static final Duration MAX_DEFINITION_AGE = Duration.ofSeconds(2);

    private final Path dataDirectory;
    private final InternalHttpClient client;
    private final List<Consumer<QuerySummary>> stateListeners = new CopyOnWriteArrayList<>();
    private final JumpFilteredClock clock =
            new JumpFilteredClock(System::currentTimeMillis, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    private volatile SortedMap<String, Cluster> clusters = new TreeMap<>();
    private volatile Deadline definitionExpiry = Deadline.after(Duration.ZERO);

    /** @param stateListener receives a query when a cluster first lists it and whenever its state changes */
    public ClusterRegistry(Path dataDirectory, InternalHttpClient client, Consumer<QuerySummary> stateListener) {
        this.dataDirectory = dataDirectory;
        this.client = client;
        stateListeners.add(stateListener);
    }

    /** Adds a listener like that of the constructor. It does not receive the earlier listings. */
    public void addStateListener(Consumer<QuerySummary> stateListener) {
        stateListeners.add(stateListener);
    }

    private void notifyStateListeners(QuerySummary query) {
        stateListeners.forEach(listener -> listener.accept(query));
    }

    public Optional<Cluster> find(String clusterId) {
        return Optional.ofNullable(clusters.get(clusterId));
    }

    /** Returns the clusters in the order of their IDs. */
    public Collection<Cluster> getAll() {
        return clusters.values();
    }

    /**
     * Returns the time before which a record has outlived {@code retention}. A wrong clock must delete nothing, so this gateway's clock
     * counts only without its recent jumps ahead, and up to the latest time that a cluster has reported.
     */
    public long getExpiryEpochMillis(Duration retention) {
        return Math.min(clock.getEpochMillis(), getListedEpochMillis()) - retention.toMillis();
    }

    /** Returns the present time for {@link #hasElapsed}, which is not too early if only this gateway's clock is behind. */
    public long getLatestEpochMillis() {
        return Math.max(System.currentTimeMillis(), getListedEpochMillis());
    }

    /** Like {@link #getExpiryEpochMillis}, but this gateway's clock decides alone until a cluster has reported its time. */
    public boolean hasElapsed(long startEpochMillis, Duration duration) {
        return startEpochMillis
                < (getListedEpochMillis() == 0
                        ? clock.getEpochMillis() - duration.toMillis()
                        : getExpiryEpochMillis(duration));
    }

    private long getListedEpochMillis() {
        return getAll().stream().mapToLong(Cluster::getListedEpochMillis).max().orElse(0);
    }

    /** Records that the definitions are those of a read of the store that began {@code age} ago. */
    public void confirmDefinitions(Duration age) {
        definitionExpiry = Deadline.after(MAX_DEFINITION_AGE.minus(age));
    }

    /** Returns false if this gateway may have missed a drain, as while it cannot reach the store. */
    public boolean hasCurrentDefinitions() {
        return !definitionExpiry.hasPassed();
    }

    /** Connects to new clusters, updates the known ones, and disconnects from those that are not in the list. */
    public synchronized void setDefinitions(Collection<ClusterDefinition> definitions) {
        SortedMap<String, Cluster> previous = clusters;
        SortedMap<String, Cluster> next = new TreeMap<>();
        for (ClusterDefinition definition : definitions) {
            Cluster cluster = previous.get(definition.id());
            if (cluster != null && cluster.hasCoordinators(definition.coordinators())) {
                cluster.setDefinition(definition);
            } else {
                cluster = new Cluster(
                        definition, dataDirectory, client, this::notifyStateListeners, this::hasCurrentDefinitions);
            }
            next.put(definition.id(), cluster);
        }
        clusters = Collections.unmodifiableSortedMap(next);
        previous.values().stream()
                .filter(cluster -> !next.containsValue(cluster))
                .forEach(Cluster::close);
        Maps.difference(previous, next).entriesOnlyOnLeft().values().forEach(Cluster::deleteAddresses);
    }

    @Override
    public synchronized void close() {
        clusters.values().forEach(Cluster::close);
        clusters = new TreeMap<>();
    }
}
