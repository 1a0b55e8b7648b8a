package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.write.ClusterIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The claims on directories. A claim is an empty file {@code DIRECTORY/.bobbin-claims/CLUSTER}, by which an operator declares that the
 * cluster's catalogs list every table that uses the files below that directory. The nearest directory with claims decides. For each JDBC
 * catalog, an empty file {@code CLUSTER.CATALOG.ID.database} binds the claim to the database that the catalog had then.
 */
public record StorageClaims(FileStorage storage, ClusterIdentity cluster) {
    public static final String DIRECTORY_NAME = ".bobbin-claims";

    /** A retired claim allows no deletion, but shows that the cluster's garbage records are those of an owner. */
    private static final String RETIRED_SUFFIX = ".retired";

    private static final String BINDING_SUFFIX = ".database";

    private record Claims(String directory, Set<String> files) {}

    /** Returns the clusters that may delete files in {@code directory}. */
    public Set<String> listOwners(String directory) {
        return Set.copyOf(Sets.filter(listNearestClaims(directory), file -> file.equals(getOwner(file))));
    }

    /** Returns the database IDs to which the claim of {@code owner} on {@code directory} is bound, by catalog name. */
    public Map<String, String> listDatabaseIds(String directory, String owner) {
        return parseDatabaseIds(listNearestClaims(directory), owner);
    }

    /**
     * Makes this cluster an owner of {@code directory}. Its other owners, also inherited ones, stay unless they match {@code isRetired}.
     *
     * @param databaseIds by catalog name
     */
    public void claimDirectory(String directory, Map<String, String> databaseIds, Predicate<String> isRetired) {
        String name = cluster.findName().orElseThrow();
        Set<String> previous = listNearestClaims(directory);
        Set<String> files = new HashSet<>(Set.of(name));
        databaseIds.forEach((catalog, id) -> files.add(String.join(".", name, catalog, id) + BINDING_SUFFIX));
        for (String file : previous) {
            String owner = getOwner(file);
            if (!owner.equals(name)) {
                files.add(isRetired.test(owner) ? owner + RETIRED_SUFFIX : file);
            }
        }
        // A claim sorts before its bindings, and never exists without them.
        StorageFileIo io = new StorageFileIo(storage);
        new TreeSet<>(files).reversed().forEach(file -> io.createEmptyFileIfMissing(getLocation(directory, file)));
        new TreeSet<>(Sets.difference(previous, files))
                .forEach(file -> storage.deleteFiles(List.of(getLocation(directory, file))));
    }

    /**
     * Returns a directory whose claims decide for one of {@code directories}, and do not include this cluster. It lists the claims of each
     * common ancestor once.
     */
    Optional<String> findForeignDirectory(Collection<String> directories) {
        Map<String, Supplier<Set<String>>> listingsByPath = new ConcurrentHashMap<>();
        Function<String, Set<String>> lister = path -> listingsByPath
                .computeIfAbsent(path, _ -> Suppliers.memoize(() -> listClaimFiles(path, _ -> {})))
                .get();
        return ParallelLoader.loadAll(List.copyOf(directories), directory -> findNearestClaims(directory, lister))
                .stream()
                .flatMap(Optional::stream)
                .filter(claims ->
                        cluster.findName().filter(claims.files()::contains).isEmpty())
                .map(Claims::directory)
                .min(String::compareTo);
    }

    /** Returns the present and the earlier owners of {@code directory}. */
    Set<String> listAllOwners(String directory) {
        return listNearestClaims(directory).stream()
                .map(StorageClaims::getOwner)
                .collect(Collectors.toSet());
    }

    /**
     * Returns why this cluster must not delete files in {@code directory}.
     *
     * @param databaseIds the present ones of the catalogs whose bindings are checked
     */
    Optional<String> findMissingClaim(String directory, Map<String, String> databaseIds) {
        return findMissingClaim(directory, databaseIds, _ -> {});
    }

    /** @param onDenial receives each unreadable directory that may have claims nearer than this cluster's */
    Optional<String> findMissingClaim(String directory, Map<String, String> databaseIds, Consumer<String> onDenial) {
        String name = cluster.findName().orElse("");
        List<String> deniedDirectories = new ArrayList<>();
        Set<String> files = name.isEmpty() ? Set.of() : listNearestClaims(directory, deniedDirectories::add);
        if (files.contains(name)) {
            deniedDirectories.forEach(onDenial);
        }
        Optional<String> condition = files.contains(name)
                ? Maps.difference(parseDatabaseIds(files, name), databaseIds).entriesDiffering().keySet().stream()
                        .findFirst()
                        .map(
                                " with the present database of catalog %s, which has restarted or may be a copy"
                                        ::formatted)
                : Optional.of("");
        return condition.map(text -> "this cluster has not claimed %s%s; an operator can run 'bobbin warehouse claim'"
                .formatted(directory, text));
    }

    private static String getOwner(String file) {
        return file.replaceFirst("\\..*", "");
    }

    /** An interrupted claim can leave two bindings of one catalog, whose concatenation matches no database. */
    private static Map<String, String> parseDatabaseIds(Set<String> files, String owner) {
        return files.stream()
                .filter(file -> file.endsWith(BINDING_SUFFIX) && getOwner(file).equals(owner))
                .map(Splitter.on('.')::splitToList)
                .collect(Collectors.toMap(parts -> parts.get(1), parts -> parts.get(2), String::concat));
    }

    private Set<String> listNearestClaims(String directory) {
        return listNearestClaims(directory, _ -> {});
    }

    private Set<String> listNearestClaims(String directory, Consumer<String> onDenial) {
        return findNearestClaims(directory, path -> listClaimFiles(path, onDenial))
                .map(Claims::files)
                .orElse(Set.of());
    }

    /** A directory behind a symbolic link belongs to the link's owner, unless its real path has claims. */
    private Optional<Claims> findNearestClaims(String directory, Function<String, Set<String>> lister) {
        Stream<String> paths = LocalStorage.findPath(directory).isPresent()
                ? Stream.of(new RealLocations().resolveDirectory(directory), IcebergLocations.normalize(directory))
                        .distinct()
                : Stream.of(directory);
        for (String start : paths.toList()) {
            for (String path : IcebergLocations.listAncestors(start)) {
                Set<String> files = lister.apply(path);
                if (!files.isEmpty()) {
                    return Optional.of(new Claims(
                            path,
                            files.stream().map(IcebergLocations::getFileName).collect(Collectors.toSet())));
                }
            }
        }
        return Optional.empty();
    }

    private Set<String> listClaimFiles(String directory, Consumer<String> onDenial) {
        return Listings.listIfPermitted(storage, directory + "/" + DIRECTORY_NAME, onDenial)
                .keySet();
    }

    private static String getLocation(String directory, String name) {
        return directory + "/" + DIRECTORY_NAME + "/" + name;
    }
}
