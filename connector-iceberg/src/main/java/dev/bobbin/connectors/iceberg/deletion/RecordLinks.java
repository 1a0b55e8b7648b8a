package dev.bobbin.connectors.iceberg.deletion;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.filesystem.FileStorage;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links from a catalog's directory of garbage records to those that it had under another {@code location} or name. A link is a file
 * with the other directory's location. The claim that such a change needs creates them.
 */
public record RecordLinks(GarbageStore store) {
    static final String LINK_SUFFIX = ".link";
    private static final String ADDRESS_SUFFIX = ".address";

    /**
     * Links the catalog's earlier directories in and above {@code directories}, and returns the locations in which it has left one out.
     *
     * @param address identifies a catalog whose directory has its configured name; null for any other
     * @param isOwned tests whether the cluster has claimed a location, which a test copy of the catalog has not
     */
    public Set<String> linkDirectories(
            Stream<String> directories, @Nullable String address, Predicate<String> isOwned) {
        FileStorage storage = store.getStorage();
        String own = store.getDirectory();
        String addressFile = address == null ? null : hashText(address) + ADDRESS_SUFFIX;
        if (addressFile != null) {
            new StorageFileIo(storage).createEmptyFileIfMissing(own + "/" + addressFile);
        }
        Set<String> roots = new TreeSet<>();
        Stream.concat(Stream.of(store.getWarehouse().getRoot()), directories)
                .forEach(directory -> roots.addAll(IcebergLocations.listAncestors(directory)));
        Set<String> unownedRoots = new TreeSet<>();
        for (String root : roots) {
            String parent = root + "/" + GarbageStore.DIRECTORY_NAME;
            Set<String> found = Listings.listIfPermitted(storage, parent).keySet().stream()
                    .filter(file -> IcebergLocations.getFileName(file).equals(addressFile)
                            || IcebergLocations.getParent(file)
                                    .equals(parent + "/" + IcebergLocations.getFileName(own)))
                    .map(IcebergLocations::getParent)
                    .collect(Collectors.toSet());
            // A location whose records are all collected may still have lists of protected files.
            if (!Listings.listIfPermitted(storage, new ProtectedFiles(storage, root).getDirectory())
                    .isEmpty()) {
                found.add(parent + "/" + IcebergLocations.getFileName(own));
            }
            RealLocations realLocations = new RealLocations();
            found.removeIf(
                    directory -> realLocations.resolveDirectory(directory).equals(realLocations.resolveDirectory(own)));
            if (!found.isEmpty() && !isOwned.test(root)) {
                unownedRoots.add(root);
                continue;
            }
            for (String directory : found) {
                // Another cluster may still use the earlier configuration.
                addLink(own, directory);
                addLink(directory, own);
            }
        }
        return unownedRoots;
    }

    private void addLink(String directory, String target) {
        store.getStorage().createFileIfAbsent(directory + "/" + hashText(target) + LINK_SUFFIX, target.getBytes(UTF_8));
    }

    private static String hashText(String text) {
        return Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString();
    }
}
