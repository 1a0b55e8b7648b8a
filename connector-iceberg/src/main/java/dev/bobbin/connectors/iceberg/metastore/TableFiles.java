package dev.bobbin.connectors.iceberg.metastore;

import dev.bobbin.spi.io.ParallelLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** The locations of the files that a table's metadata refers to. A file of each set is reachable only through the next one. */
public record TableFiles(
        TableMetadata table, Set<String> contentFiles, Set<String> manifests, Set<String> snapshotFiles) {
    /** @param skipsMissingFiles whether a missing manifest or manifest list is taken to be empty, as after an interrupted deletion */
    public static TableFiles list(TableMetadata table, FileIO io, boolean skipsMissingFiles) {
        return list(table, io, skipsMissingFiles, _ -> true);
    }

    /** @param includesContentFile is called on any thread, for each occurrence of a file that the result does not have yet */
    public static TableFiles list(
            TableMetadata table, FileIO io, boolean skipsMissingFiles, Predicate<String> includesContentFile) {
        return list(
                table,
                io,
                readIf(location ->
                        !skipsMissingFiles || io.newInputFile(location).exists()),
                includesContentFile);
    }

    /** @param reader receives the location of each manifest list and manifest and the action that reads it, on any thread */
    public static TableFiles list(TableMetadata table, FileIO io, BiConsumer<String, Runnable> reader) {
        return list(table, io, reader, _ -> true);
    }

    private static TableFiles list(
            TableMetadata table,
            FileIO io,
            BiConsumer<String, Runnable> reader,
            Predicate<String> includesContentFile) {
        List<ManifestFile> manifests = readManifestLists(table, io, reader);
        Set<String> snapshotFiles = table.snapshots().stream()
                .map(Snapshot::manifestListLocation)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashSet::new));
        Map<String, Boolean> contentFiles = new ConcurrentHashMap<>();
        var _ = ParallelLoader.loadAll(manifests, manifest -> {
            reader.accept(
                    manifest.path(),
                    () -> readLocations(table, manifest, io)
                            .forEach(location -> contentFiles.computeIfAbsent(
                                    location, _ -> includesContentFile.test(location) ? Boolean.TRUE : null)));
            return manifest;
        });
        table.statisticsFiles().forEach(file -> snapshotFiles.add(file.path()));
        table.partitionStatisticsFiles().forEach(file -> snapshotFiles.add(file.path()));
        return new TableFiles(
                table,
                contentFiles.keySet(),
                manifests.stream().map(ManifestFile::path).collect(Collectors.toSet()),
                snapshotFiles);
    }

    /** Returns the manifests of all snapshots, except those in the manifest lists that {@code isRead} rejects. */
    public static List<ManifestFile> listManifests(TableMetadata table, FileIO io, Predicate<String> isRead) {
        return readManifestLists(table, io, readIf(isRead));
    }

    private static BiConsumer<String, Runnable> readIf(Predicate<String> isRead) {
        return (location, read) -> {
            if (isRead.test(location)) {
                read.run();
            }
        };
    }

    private static List<ManifestFile> readManifestLists(
            TableMetadata table, FileIO io, BiConsumer<String, Runnable> reader) {
        Map<String, ManifestFile> manifests = new ConcurrentHashMap<>();
        var _ = ParallelLoader.loadAll(table.snapshots(), snapshot -> {
            // A snapshot keeps the manifests that it has read, and the table's own objects are cached.
            Runnable read = () -> SnapshotParser.fromJson(SnapshotParser.toJson(snapshot))
                    .allManifests(io)
                    .forEach(manifest -> manifests.put(manifest.path(), manifest));
            if (snapshot.manifestListLocation() == null) {
                read.run();
            } else {
                reader.accept(snapshot.manifestListLocation(), read);
            }
            return snapshot;
        });
        return List.copyOf(manifests.values());
    }

    /** Passes the data and delete files of all snapshots to {@code consumer}, on any thread. */
    public static void readContentFiles(
            TableMetadata table, FileIO io, BiConsumer<String, Runnable> reader, Consumer<ContentFile<?>> consumer) {
        var _ = ParallelLoader.loadAll(readManifestLists(table, io, reader), manifest -> {
            reader.accept(manifest.path(), () -> readManifest(table, manifest, io, "*", consumer));
            return manifest;
        });
    }

    private static List<String> readLocations(TableMetadata table, ManifestFile manifest, FileIO io) {
        List<String> locations = new ArrayList<>();
        readManifest(table, manifest, io, "file_path", file -> locations.add(file.location()));
        return locations;
    }

    private static void readManifest(
            TableMetadata table, ManifestFile manifest, FileIO io, String column, Consumer<ContentFile<?>> consumer) {
        try (ManifestReader<? extends ContentFile<?>> reader = manifest.content() == ManifestContent.DATA
                ? ManifestFiles.read(manifest, io, table.specsById())
                : ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
            reader.select(List.of(column)).forEach(consumer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Set<String> getNormalizedLocations() {
        return getLevels().stream()
                .flatMap(Collection::stream)
                .map(IcebergLocations::normalize)
                .collect(Collectors.toSet());
    }

    /** Returns all files, from the data files to the current metadata file. */
    public List<Collection<String>> getLevels() {
        return List.of(
                contentFiles,
                manifests,
                snapshotFiles,
                table.previousFiles().stream()
                        .map(TableMetadata.MetadataLogEntry::file)
                        .toList(),
                List.of(table.metadataFileLocation()));
    }
}
