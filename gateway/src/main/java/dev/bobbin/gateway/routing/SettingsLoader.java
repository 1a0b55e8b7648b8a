package dev.bobbin.gateway.routing;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.store.LocalStateFile;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the gateway's clusters and routing rules equal to the store's. A copy in the data directory lets a gateway that
 * restarts while the store is down route as before.
 */
public final class SettingsLoader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsLoader.class);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

    /** Time for a change of {@code gateway.clusters} to reach every gateway. */
    private static final Duration UNKNOWN_CLUSTER_TIMEOUT = Duration.ofHours(1);

    private final Map<String, Deadline> unknownClusterDeadlines = new ConcurrentHashMap<>();
    private final SettingsStore store;
    private final ClusterRegistry clusters;
    private final List<ClusterDefinition> configuredClusters;
    private final LocalStateFile<Settings> cacheFile;
    /** Version 1 only lacks an optional property. */
    private final LocalStateFile<Settings> previousCacheFile;

    private final PeriodicTask reloader = new PeriodicTask("load-settings", RELOAD_INTERVAL, this::reload);
    private volatile Settings settings = new Settings(List.of(), RoutingRules.parse("{}"));
    private volatile long lastLoadNanos = System.nanoTime();
    private volatile boolean storeAvailable;

    public SettingsLoader(Configuration configuration, SettingsStore store, ClusterRegistry clusters) {
        this.store = store;
        this.clusters = clusters;
        configuredClusters = configuration.get(GatewayConfig.CLUSTERS);
        cacheFile = openCacheFile(configuration, Settings.FILE_VERSION);
        previousCacheFile = openCacheFile(configuration, 1);
    }

    private static LocalStateFile<Settings> openCacheFile(Configuration configuration, int version) {
        return new LocalStateFile<>(
                configuration.get(NodeConfig.DATA_DIRECTORY).resolve("settings-v%d.json".formatted(version)),
                Settings.class);
    }

    /** Returns without waiting for the store if the data directory has a copy of the settings. */
    public void start() {
        Optional<Settings> cached = (cacheFile.exists() ? cacheFile : previousCacheFile).readValue();
        applySettings(cached.orElse(settings));
        if (cached.isEmpty()) {
            try {
                reload();
            } catch (StoreUnavailableException e) {
                LOG.warn("Starting with the configured clusters and no routing rules: {}", e.getMessage());
            }
            // The data directory is new, so the requests that a predecessor has answered may be lost with its store.
            clusters.getAll().forEach(cluster -> cluster.getOutageReporter().recordLostRequests());
        }
        reloader.start();
    }

    public RoutingRules getRules() {
        return settings.rules();
    }

    /** Returns whether the cluster is in {@code gateway.clusters}, which then decides its addresses. */
    public boolean isConfigured(String clusterId) {
        return configuredClusters.stream().anyMatch(cluster -> cluster.id().equals(clusterId));
    }

    public boolean isStoreAvailable() {
        return storeAvailable;
    }

    /** Returns the time since the store last answered. */
    public Duration getAge() {
        return Duration.ofNanos(System.nanoTime() - lastLoadNanos);
    }

    /**
     * Returns the cluster, looking in the store for one that another gateway has just added.
     *
     * @throws StoreUnavailableException if only the store could tell
     */
    public Optional<Cluster> findCluster(String clusterId) {
        return clusters.find(clusterId).or(() -> {
            if (store.load().clusters().stream()
                    .anyMatch(cluster -> cluster.id().equals(clusterId))) {
                reload();
            }
            return clusters.find(clusterId);
        });
    }

    /** Returns whether the saved requests for a cluster that this gateway does not know may be dropped. Another one may know it. */
    public boolean hasUnknownClusterExpired(String clusterId) {
        return unknownClusterDeadlines
                .computeIfAbsent(clusterId, _ -> Deadline.after(UNKNOWN_CLUSTER_TIMEOUT))
                .hasPassed();
    }

    /** Lets a client read a change that it made through another gateway. During an outage the last settings stay. */
    public void reloadIfAvailable() {
        try {
            if (storeAvailable) {
                reload();
            }
        } catch (StoreUnavailableException e) {
            LOG.warn("Answering from the last settings: {}", e.getMessage());
        }
    }

    public synchronized void reload() {
        long startNanos = System.nanoTime();
        Settings loaded;
        try {
            loaded = store.load();
            if (updateStoredAddresses(loaded)) {
                loaded = store.load();
            }
        } catch (StoreUnavailableException e) {
            storeAvailable = false;
            throw e;
        }
        storeAvailable = true;
        lastLoadNanos = System.nanoTime();
        if (!loaded.equals(settings) || !cacheFile.exists()) {
            applySettings(loaded);
            cacheFile.writeValue(loaded);
        }
        clusters.confirmDefinitions(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    /**
     * Stores the present coordinators of each added cluster, since a new gateway has no other addresses. It stores none for a configured
     * cluster, which would otherwise remain after its removal from {@code gateway.clusters}. Returns whether the store may have changed.
     */
    private boolean updateStoredAddresses(Settings loaded) {
        boolean changed = false;
        try {
            for (ClusterDefinition cluster : loaded.clusters()) {
                List<URI> previous = cluster.coordinators();
                List<URI> current = isConfigured(cluster.id()) ? List.of() : findCurrentAddresses(cluster);
                if (!previous.isEmpty() && !Set.copyOf(current).equals(Set.copyOf(previous))) {
                    store.updateCluster(
                            cluster.id(),
                            stored ->
                                    stored.coordinators().equals(previous) ? stored.withCoordinators(current) : stored);
                    changed = true;
                }
            }
        } catch (StoreUnavailableException e) {
            LOG.debug("The next reload updates the stored addresses of the clusters", e);
        }
        return changed;
    }

    /** Returns the addresses of {@code stored} unless this gateway already uses that definition, and reaches its leader. */
    private List<URI> findCurrentAddresses(ClusterDefinition stored) {
        return clusters.find(stored.id())
                .filter(cluster -> cluster.getDefinition().equals(stored) && cluster.hasRecentListing())
                .map(Cluster::getCoordinators)
                .orElse(stored.coordinators());
    }

    public boolean hasStoredAddresses(String clusterId) {
        return settings.clusters().stream()
                .anyMatch(cluster -> cluster.id().equals(clusterId)
                        && !cluster.coordinators().isEmpty());
    }

    private void applySettings(Settings loaded) {
        Map<String, ClusterDefinition> definitions = new TreeMap<>();
        for (ClusterDefinition stored : loaded.clusters()) {
            // While an added cluster moves into gateway.clusters, a gateway that has not restarted yet keeps its
            // addresses.
            List<URI> coordinators = stored.coordinators().isEmpty()
                    ? clusters.find(stored.id())
                            .map(cluster -> cluster.getDefinition().coordinators())
                            .orElse(List.of())
                    : stored.coordinators();
            definitions.put(stored.id(), stored.withCoordinators(coordinators));
        }
        for (ClusterDefinition cluster : configuredClusters) {
            definitions.merge(
                    cluster.id(), cluster, (stored, configured) -> stored.withCoordinators(configured.coordinators()));
        }
        definitions.values().removeIf(cluster -> cluster.coordinators().isEmpty());
        clusters.setDefinitions(definitions.values());
        settings = loaded;
    }

    @Override
    public void close() {
        reloader.close();
    }
}
