package dev.bobbin.gateway.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.bobbin.gateway.cluster.ClusterDefinition;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /api/v1/clusters/ID}. An absent property keeps its value, or takes its default in a new cluster. */
public record ClusterChange(
        @Nullable List<URI> coordinators,
        @Nullable String routingGroup,
        @Nullable Integer maxLiveQueries) {
    ClusterDefinition applyTo(String id, @Nullable ClusterDefinition current) {
        ClusterDefinition base = current != null
                ? current
                : new ClusterDefinition(
                        id, requireNonNullElse(coordinators, List.of()), ClusterDefinition.DEFAULT_GROUP, 0, 0);
        List<URI> newCoordinators = requireNonNullElse(coordinators, base.coordinators());
        checkArgument(!newCoordinators.isEmpty(), "Cluster %s has no coordinators", id);
        return new ClusterDefinition(
                id,
                newCoordinators,
                requireNonNullElse(routingGroup, base.routingGroup()),
                requireNonNullElse(maxLiveQueries, base.maxLiveQueries()),
                base.drainStartEpochMillis());
    }
}
