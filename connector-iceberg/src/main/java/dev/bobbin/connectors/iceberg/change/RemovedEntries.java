package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** The manifest entries of removed files. They have column bounds and partition values, which may be those of erased rows. */
record RemovedEntries(TableMetadata table, FileIO io) {
    /** Returns the operation that rewrites the current snapshot's manifests without such entries, or nothing if it has none. */
    Optional<RewriteManifests> prepareRewrite(Table staged) {
        Snapshot snapshot = table.currentSnapshot();
        if (snapshot.allManifests(io).stream().noneMatch(ManifestFile::hasDeletedFiles)) {
            return Optional.empty();
        }
        RewriteManifests rewrite =
                staged.rewriteManifests().clusterBy(DataFile::specId).rewriteIf(ManifestFile::hasDeletedFiles);
        // The library itself rewrites only data manifests.
        for (ManifestFile manifest : snapshot.deleteManifests(io)) {
            if (manifest.hasDeletedFiles()) {
                rewrite.deleteManifest(manifest);
                if (manifest.hasAddedFiles() || manifest.hasExistingFiles()) {
                    rewrite.addManifest(copyLiveEntries(manifest));
                }
            }
        }
        return Optional.of(rewrite);
    }

    private ManifestFile copyLiveEntries(ManifestFile manifest) {
        ManifestWriter<DeleteFile> writer = ManifestFiles.writeDeleteManifest(
                table.formatVersion(),
                table.spec(manifest.partitionSpecId()),
                io.newOutputFile(
                        "%s/%s-m0.avro".formatted(IcebergLocations.getMetadataDirectory(table), UUID.randomUUID())),
                null);
        try (writer;
                ManifestReader<DeleteFile> reader = ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
            reader.forEach(file ->
                    writer.existing(file, manifest.snapshotId(), file.dataSequenceNumber(), file.fileSequenceNumber()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toManifestFile();
    }
}
