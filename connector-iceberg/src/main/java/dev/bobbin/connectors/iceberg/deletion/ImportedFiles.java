package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** Tells the files that were written for a table from those that it imported. */
record ImportedFiles(TableMetadata table, FileIO io) {
    /** Returns those of {@code locations} that are neither in a present or earlier directory of the table, nor from its writes. */
    Set<String> selectImported(Collection<String> locations) {
        Set<String> imported = new HashSet<>(locations);
        removeWritten(imported, table);
        List<TableMetadata.MetadataLogEntry> log = table.previousFiles();
        while (!log.isEmpty() && !imported.isEmpty()) {
            TableMetadata oldest = null;
            for (TableMetadata.MetadataLogEntry entry : log.reversed()) {
                oldest = MetadataFiles.findMetadata(io, entry.file())
                        .filter(version -> Objects.equals(version.uuid(), table.uuid()))
                        .orElse(null);
                if (oldest != null) {
                    removeWritten(imported, oldest);
                }
                if (imported.isEmpty()) {
                    break;
                }
            }
            // The whole history can be long, so it is read only for files that look like Bobbin's.
            boolean hasWriteFile = imported.stream()
                    .anyMatch(
                            location -> IcebergLocations.findWriteKey(location).isPresent());
            log = oldest != null && hasWriteFile ? oldest.previousFiles() : List.of();
        }
        return imported;
    }

    /** Returns the keys of the changes that added the snapshots of {@code version}. */
    static Set<String> getWriteKeys(TableMetadata version) {
        return version.snapshots().stream()
                .map(Snapshot::summary)
                .filter(Objects::nonNull)
                .map(summary -> summary.get(Metastore.KEY_PROPERTY))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /** Returns the keys of the snapshots in those of the metadata files at {@code locations} that are readable. */
    static Set<String> readWriteKeys(FileIO io, Stream<String> locations) {
        return ParallelLoader.loadAll(
                        locations.toList(),
                        location -> MetadataFiles.findMetadata(io, location)
                                .map(ImportedFiles::getWriteKeys)
                                .orElse(Set.of()))
                .stream()
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }

    private static void removeWritten(Set<String> locations, TableMetadata version) {
        List<String> prefixes = IcebergLocations.getFileDirectories(version).stream()
                .map(directory -> IcebergLocations.normalize(directory) + "/")
                .toList();
        Set<String> keys = getWriteKeys(version);
        locations.removeIf(location -> prefixes.stream().anyMatch(IcebergLocations.normalize(location)::startsWith)
                || IcebergLocations.findWriteKey(location)
                        .filter(keys::contains)
                        .isPresent());
    }
}
