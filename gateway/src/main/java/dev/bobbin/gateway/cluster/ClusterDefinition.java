package dev.bobbin.gateway.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * An operator's description of a cluster.
 *
 * @param coordinators empty in the stored definition of a cluster whose addresses are in {@code gateway.clusters}
 * @param maxLiveQueries new queries go elsewhere or wait in the gateway while the cluster has this many; 0 for no limit
 * @param drainStartEpochMillis when the cluster stopped taking new queries, or 0 if it takes them
 */
public record ClusterDefinition(
        String id, List<URI> coordinators, String routingGroup, int maxLiveQueries, long drainStartEpochMillis) {
    public static final String DEFAULT_GROUP = "default";
    /** The cluster ID of a query that waits in the gateway. */
    public static final String GATEWAY_ID = "gateway";

    public ClusterDefinition {
        checkArgument(
                id.matches("[a-z0-9]{1,32}") && !id.equals(GATEWAY_ID),
                "Invalid cluster ID '%s': expected 1 to 32 lower-case letters and digits, other than '%s'",
                id,
                GATEWAY_ID);
        for (URI uri : coordinators) {
            checkArgument(
                    uri.toString().matches("https?://[^/?#@]+") && uri.getHost() != null,
                    "Invalid coordinator '%s': expected http://HOST:PORT or https://HOST:PORT",
                    uri);
        }
        checkArgument(!routingGroup.isBlank(), "Cluster %s has a blank routingGroup", id);
        checkArgument(maxLiveQueries >= 0, "Invalid maxLiveQueries %s: expected at least 0", maxLiveQueries);
        coordinators = List.copyOf(coordinators);
    }

    /** Parses {@code c1=URL,URL;c2=URL}. */
    public static List<ClusterDefinition> parseList(String text) {
        Map<String, String> addressesById = Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .withKeyValueSeparator(Splitter.on('=').trimResults())
                .split(text);
        return addressesById.entrySet().stream()
                .map(entry -> new ClusterDefinition(
                        entry.getKey(),
                        Splitter.on(',')
                                .trimResults()
                                .splitToStream(entry.getValue())
                                .map(URI::create)
                                .toList(),
                        DEFAULT_GROUP,
                        0,
                        0))
                .toList();
    }

    public boolean isDraining() {
        return drainStartEpochMillis != 0;
    }

    public ClusterDefinition withCoordinators(List<URI> newCoordinators) {
        return new ClusterDefinition(id, newCoordinators, routingGroup, maxLiveQueries, drainStartEpochMillis);
    }

    public ClusterDefinition withDrainStart(long epochMillis) {
        return new ClusterDefinition(id, coordinators, routingGroup, maxLiveQueries, epochMillis);
    }
}
