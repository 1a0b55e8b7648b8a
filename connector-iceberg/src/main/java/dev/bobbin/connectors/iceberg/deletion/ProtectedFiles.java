package dev.bobbin.connectors.iceberg.deletion;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.RegisteredVersions;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.filesystem.OutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files that a table had when it was registered or unregistered, or that another cluster of release 0.5.0 has imported, which no collector deletes. Each such change has a directory of
 * immutable JSON arrays of locations, which stays until an operator deletes it.
 *
 * @param root the catalog's location, or a directory above a table
 */
public record ProtectedFiles(FileStorage storage, String root) {
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final String SUFFIX = ".json";

    /** Release 0.4.0, which did not mark the tables that it registered, has written lists with only {@link #SUFFIX}. */
    private static final String NEW_LIST_SUFFIX = ".2" + SUFFIX;

    private static final int MAX_FILES_PER_LIST = 10_000;

    /** Adds the files that {@code table} refers to, and all others in its directories. A repetition adds only those that its lists lack. */
    void addTable(String key, TableMetadata table) {
        Set<String> files = new TreeSet<>();
        TableFiles.list(table, new StorageFileIo(storage), true).getLevels().forEach(files::addAll);
        for (String directory : IcebergLocations.getFileDirectories(table)) {
            files.addAll(Listings.listIfPermitted(storage, directory).keySet());
        }
        for (String location : storage.listAllFiles(getDirectory() + "/" + key).keySet()) {
            if (location.endsWith(SUFFIX)) {
                MetadataFiles.readIfValid(() -> readList(location)).ifPresent(listed -> listed.forEach(files::remove));
            }
        }
        addFiles(key, files);
    }

    void addFiles(String key, Iterable<String> files) {
        Iterables.partition(files, MAX_FILES_PER_LIST).forEach(part -> writeList(getDirectory() + "/" + key, part));
    }

    void removeLists(String key) {
        String directory = getDirectory() + "/" + key;
        storage.deleteFiles(List.copyOf(storage.listAllFiles(directory).keySet()));
        storage.deleteEmptyDirectories(directory);
    }

    /**
     * Returns the locations of the lists themselves.
     *
     * @param onDenial receives their directory if the access to list it is denied
     */
    public List<String> listFiles(Consumer<String> onDenial) {
        return Listings.listIfPermitted(storage, getDirectory(), onDenial).keySet().stream()
                .filter(location -> location.endsWith(SUFFIX))
                .toList();
    }

    /** Adds {@code copy} to each change's lists that have {@code original}. */
    void addCopy(String original, String copy) {
        RealLocations realLocations = new RealLocations();
        String name = IcebergLocations.getFileName(original);
        Set<String> keys = new TreeSet<>();
        forEachFile((file, directory) -> {
            if (file.endsWith(name) && realLocations.resolveFile(file).equals(realLocations.resolveFile(original))) {
                keys.add(IcebergLocations.getFileName(directory));
            }
        });
        keys.forEach(key -> addFiles(key, List.of(copy)));
    }

    /** Returns the normalized directories of the metadata files that release 0.4.0 has listed. */
    Set<String> listEarlierMetadataDirectories() {
        return listFiles(_ -> {}).stream()
                .filter(list -> !list.endsWith(NEW_LIST_SUFFIX))
                .flatMap(list -> readList(list).stream())
                .filter(file -> file.contains(".metadata.json"))
                .map(file -> IcebergLocations.normalize(IcebergLocations.getParent(file)))
                .collect(Collectors.toSet());
    }

    /** Returns the locations that the catalog of {@code table} may have had when it wrote the table's lists, each with whether that is known. */
    public static Map<String, Boolean> listEarlierRoots(TableMetadata table) {
        Map<String, Boolean> roots =
                new TreeMap<>(Maps.toMap(IcebergLocations.listAncestors(table.location()), _ -> false));
        RegisteredVersions.findListRoot(table).ifPresent(root -> roots.put(root, true));
        return roots;
    }

    /** Returns whether a list in {@code root}, or in an earlier location of the catalog of {@code table}, may have one of {@code locations}. */
    public static boolean containsAny(
            FileStorage storage, @Nullable String root, TableMetadata table, List<String> locations) {
        Set<String> normalized = Set.copyOf(Lists.transform(locations, IcebergLocations::normalize));
        Map<String, Boolean> roots = listEarlierRoots(table);
        if (root != null) {
            roots.put(root, true);
        }
        for (Map.Entry<String, Boolean> entry : roots.entrySet()) {
            ProtectedFiles lists = new ProtectedFiles(storage, entry.getKey());
            List<String> deniedDirectories = new ArrayList<>();
            if (lists.listFiles(deniedDirectories::add).stream()
                            .flatMap(list -> lists.readList(list).stream())
                            .anyMatch(file -> normalized.contains(IcebergLocations.normalize(file)))
                    || (entry.getValue() && !deniedDirectories.isEmpty())) {
                return true;
            }
        }
        return false;
    }

    /** Passes each protected file and the directory of its list. It throws if a list is unreadable. */
    void forEachFile(BiConsumer<String, String> consumer) {
        for (String location : storage.listAllFiles(getDirectory()).keySet()) {
            if (location.endsWith(SUFFIX)) {
                String directory = IcebergLocations.getParent(location);
                readList(location).forEach(file -> consumer.accept(file, directory));
            }
        }
    }

    /** A repetition replaces its file only if a kill has left it incomplete. */
    private void writeList(String directory, List<String> files) {
        byte[] bytes = MAPPER.writeValueAsString(files).getBytes(UTF_8);
        String location =
                "%s/%s%s".formatted(directory, Hashing.farmHashFingerprint64().hashBytes(bytes), NEW_LIST_SUFFIX);
        if (new StorageFileIo(storage).newInputFile(location).exists()) {
            if (Arrays.equals(readBytes(location), bytes)) {
                return;
            }
            storage.deleteFiles(List.of(location));
        }
        try (OutputFile file = storage.createFile(location)) {
            file.write(bytes, 0, bytes.length);
            file.finish();
        }
    }

    private List<String> readList(String location) {
        try {
            return List.of(MAPPER.readValue(readBytes(location), String[].class));
        } catch (JacksonException e) {
            throw new DeferredDeletionException("the list of protected files %s is invalid".formatted(location), e);
        }
    }

    private byte[] readBytes(String location) {
        try (InputStream input = new FileStream(storage.openFile(storage.describeFile(location)))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw FileStorage.createError("read", location, e);
        }
    }

    /** It does not depend on the catalog's name, so the protection outlasts a rename. */
    String getDirectory() {
        return "%s/%s/.protected".formatted(root, GarbageStore.DIRECTORY_NAME);
    }
}
