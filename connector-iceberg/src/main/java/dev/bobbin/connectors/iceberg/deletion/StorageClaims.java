package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.spi.write.ClusterIdentity;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The claims on directories. A claim is an empty file {@code DIRECTORY/.bobbin-claims/CLUSTER}, by which an operator declares that the
 * cluster's catalogs list every table that uses the files below that directory. The nearest directory with claims decides.
 */
public record StorageClaims(FileStorage storage, ClusterIdentity cluster) {
    public static final String DIRECTORY_NAME = ".bobbin-claims";

    /** A retired claim allows no deletion, but shows that the cluster's garbage records are those of an owner. */
    private static final String RETIRED_SUFFIX = ".retired";

    /** Returns the clusters that may delete files in {@code directory}. */
    public Set<String> listOwners(String directory) {
        return Set.copyOf(Sets.filter(listNearestClaims(directory), name -> !name.endsWith(RETIRED_SUFFIX)));
    }

    /** Makes this cluster an owner of {@code directory}. Its other owners, also inherited ones, stay unless they match {@code isRetired}. */
    public void claimDirectory(String directory, Predicate<String> isRetired) {
        String name = cluster.findName().orElseThrow();
        StorageFileIo io = new StorageFileIo(storage);
        Set<String> others = Sets.difference(listNearestClaims(directory), Set.of(name));
        io.createEmptyFileIfMissing(getLocation(directory, name));
        for (String other : others) {
            if (!other.endsWith(RETIRED_SUFFIX) && isRetired.test(other)) {
                io.createEmptyFileIfMissing(getLocation(directory, other + RETIRED_SUFFIX));
                storage.deleteFiles(List.of(getLocation(directory, other)));
            } else {
                io.createEmptyFileIfMissing(getLocation(directory, other));
            }
        }
    }

    /** Returns the present and the earlier owners of {@code directory}. */
    Set<String> listAllOwners(String directory) {
        return listNearestClaims(directory).stream()
                .map(name -> name.replace(RETIRED_SUFFIX, ""))
                .collect(Collectors.toSet());
    }

    /** Returns why this cluster must not delete files in {@code directory}. */
    Optional<String> findMissingClaim(String directory) {
        return cluster.findName()
                        .filter(name -> listOwners(directory).contains(name))
                        .isPresent()
                ? Optional.empty()
                : Optional.of("this cluster has not claimed %s; an operator can run 'bobbin warehouse claim'"
                        .formatted(directory));
    }

    /** A directory behind a symbolic link belongs to the link's owner, unless its real path has claims. */
    private Set<String> listNearestClaims(String directory) {
        Stream<String> paths = LocalStorage.findPath(directory).isPresent()
                ? Stream.of(new RealLocations().resolveDirectory(directory), IcebergLocations.normalize(directory))
                        .distinct()
                : Stream.of(directory);
        for (String start : paths.toList()) {
            // Above a bucket, only the scheme remains.
            for (String path = start;
                    !path.isEmpty() && !path.endsWith(":/");
                    path = IcebergLocations.getParent(path)) {
                Set<String> files = Listings.listIfPermitted(storage, path + "/" + DIRECTORY_NAME)
                        .keySet();
                if (!files.isEmpty()) {
                    return files.stream().map(IcebergLocations::getFileName).collect(Collectors.toSet());
                }
            }
        }
        return Set.of();
    }

    private static String getLocation(String directory, String name) {
        return directory + "/" + DIRECTORY_NAME + "/" + name;
    }
}
