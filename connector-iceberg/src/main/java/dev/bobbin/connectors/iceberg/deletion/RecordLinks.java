package dev.bobbin.connectors.iceberg.deletion;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The links from a catalog's directory of garbage records to those that it had under another {@code location} or name. A link is a file
 * with the other directory's location.
 *
 * @param catalogId see {@link Metastore#findStableId}
 * @param otherStores those of the cluster's other catalogs, whose directories are never linked, since their retentions and rights differ
 * @param isOwned tests whether the cluster has claimed a location
 */
record RecordLinks(
        GarbageStore store, Optional<String> catalogId, List<GarbageStore> otherStores, Predicate<String> isOwned) {
    static final String LINK_SUFFIX = ".link";
    private static final String ADDRESS_SUFFIX = ".address";

    /** Lets the catalog recognize its directory under another name, and keeps a copy of the catalog from linking it. */
    void markDirectory() {
        catalogId.ifPresent(id -> new StorageFileIo(store.getStorage())
                .createEmptyFileIfMissing(store.getDirectory() + "/" + id + ADDRESS_SUFFIX));
    }

    /**
     * Links the catalog's earlier directories in and above its location and {@code directories}, and returns the unclaimed locations that have one.
     *
     * @param namedRoots the locations that an operator has claimed for this catalog, whose database may have had another ID then
     */
    Set<String> linkDirectories(Stream<String> directories, List<String> namedRoots) {
        Set<String> roots = new TreeSet<>();
        Stream.concat(Stream.of(store.getWarehouse().getRoot()), directories)
                .forEach(directory -> roots.addAll(IcebergLocations.listAncestors(directory)));
        RealLocations realLocations = new RealLocations();
        Set<String> linked = store.listDirectories();
        Supplier<Set<String>> foreign = Suppliers.memoize(() -> otherStores.stream()
                .flatMap(other -> other.listDirectories().stream())
                .collect(Collectors.toSet()));
        Set<String> unownedRoots = new TreeSet<>();
        for (String root : roots) {
            Set<String> found = findDirectories(root, namedRoots.contains(root));
            found.removeIf(directory -> linked.contains(realLocations.resolveDirectory(directory))
                    || foreign.get().contains(realLocations.resolveDirectory(directory)));
            if (!found.isEmpty() && !isOwned.test(root)) {
                unownedRoots.add(root);
                continue;
            }
            for (String directory : found) {
                // Another cluster may still use the earlier configuration.
                addLink(directory, store.getDirectory());
                addLink(store.getDirectory(), directory);
            }
        }
        return unownedRoots;
    }

    /** Returns the directories of records in {@code root} that have the catalog's ID, or its name and no other ID. */
    private Set<String> findDirectories(String root, boolean isNamed) {
        String named = store.withRoot(root).getDirectory();
        Set<String> files = Listings.listIfPermitted(store.getStorage(), IcebergLocations.getParent(named))
                .keySet();
        Set<String> found = files.stream()
                .filter(file -> catalogId
                        .filter(id -> file.endsWith("/" + id + ADDRESS_SUFFIX))
                        .isPresent())
                .map(IcebergLocations::getParent)
                .collect(Collectors.toCollection(TreeSet::new));
        Set<String> namedFiles =
                Sets.filter(files, file -> IcebergLocations.getParent(file).equals(named));
        // A location whose records are all collected may still have lists of protected files.
        String lists = new ProtectedFiles(store.getStorage(), root).getDirectory();
        if ((!namedFiles.isEmpty() || files.stream().anyMatch(file -> file.startsWith(lists + "/")))
                && (isNamed || namedFiles.stream().noneMatch(file -> file.endsWith(ADDRESS_SUFFIX)))) {
            found.add(named);
        }
        return found;
    }

    private void addLink(String directory, String target) {
        store.getStorage().createFileIfAbsent(directory + "/" + hashText(target) + LINK_SUFFIX, target.getBytes(UTF_8));
    }

    private static String hashText(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString();
    }
}
