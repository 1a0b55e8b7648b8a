package dev.bobbin.spi.registry;

import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.io.RangeCache;
import dev.bobbin.spi.write.ClusterIdentity;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** What a node offers to its connectors while they create their catalogs. */
public final class ConnectorContext {
    private final MountChecks mountChecks;
    private final ClusterIdentity clusterIdentity;
    private final RangeCache rangeCache;
    private final Map<Class<?>, Object> sharedInstances = new HashMap<>();
    private volatile Map<String, Catalog> catalogs = Map.of();

    ConnectorContext(MountChecks mountChecks, ClusterIdentity clusterIdentity, RangeCache rangeCache) {
        this.rangeCache = rangeCache;
        this.mountChecks = mountChecks;
        this.clusterIdentity = clusterIdentity;
    }

    public ClusterIdentity getClusterIdentity() {
        return clusterIdentity;
    }

    /** Returns the catalogs of all connectors by name; none while they are being created. */
    public Map<String, Catalog> getCatalogs() {
        return catalogs;
    }

    void setCatalogs(Catalogs created) {
        catalogs = created.byName();
    }

    public RangeCache getRangeCache() {
        return rangeCache;
    }

    public MountChecks getMountChecks() {
        return mountChecks;
    }

    /** Returns the node's only instance of {@code type}, such as a cache whose limit covers all connectors. */
    public <T> T getSharedInstance(Class<T> type, Supplier<T> factory) {
        return type.cast(sharedInstances.computeIfAbsent(type, _ -> factory.get()));
    }
}
