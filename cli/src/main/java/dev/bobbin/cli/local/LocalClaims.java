package dev.bobbin.cli.local;

import com.google.common.collect.Iterables;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.metastore.WarehouseIdentity;
import dev.bobbin.coordinator.log.LogDirectory;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.spi.write.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Claims a local deployment's own warehouses. Its clusters have new logs at each start, so it remembers their earlier identities. */
final class LocalClaims {

    private LocalClaims() {}

    /** @param coordinators the configurations of the running coordinators */
    static void claimWarehouses(StateDirectory directory, List<Configuration> coordinators) throws IOException {
        Set<String> clusters = coordinators.stream()
                .flatMap(coordinator -> LogDirectory.getClusterIdentity(coordinator).findName().stream())
                .collect(Collectors.toSet());
        // The first line keeps a copy of the state directory from taking over the original's claims.
        Path file = directory.root().resolve("cluster-identities");
        String firstLine = directory.root().toString();
        List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
        List<String> earlier = lines.indexOf(firstLine) == 0 ? lines.subList(1, lines.size()) : List.of();
        Files.write(file, Iterables.concat(List.of(firstLine), earlier, clusters));
        Configuration configuration = coordinators.getFirst();
        for (WarehouseIdentity warehouse : IcebergConnector.listWarehouses(configuration)) {
            Path location = warehouse.directory();
            if (location == null || !Files.isWritable(location)) {
                continue;
            }
            Set<String> owners = IcebergConnector.createClaims(configuration, warehouse.catalog(), ClusterIdentity.NONE)
                    .listOwners(location.toString());
            boolean isOwn = owners.isEmpty()
                    ? location.toRealPath().startsWith(directory.root()) || !mayHaveTables(location)
                    : owners.stream()
                            .filter(earlier::contains)
                            .anyMatch(owner -> warehouse.hasLog() || hasSameCatalogs(owner, clusters));
            if (isOwn) {
                clusters.forEach(cluster -> IcebergConnector.createClaims(
                                configuration, warehouse.catalog(), () -> Optional.of(cluster))
                        .claimDirectory(location.toString(), earlier::contains));
            }
        }
    }

    /** An identity ends with a hash of its catalogs' addresses. A database at another address may be a copy. */
    private static boolean hasSameCatalogs(String owner, Set<String> clusters) {
        return clusters.stream().anyMatch(cluster -> cluster.endsWith(owner.substring(owner.lastIndexOf('-'))));
    }

    private static boolean mayHaveTables(Path location) {
        return new LocalStorage()
                .listDirectories(location.toString()).stream()
                        .anyMatch(name -> !name.startsWith(".") && !name.startsWith("catalog-log"));
    }
}
