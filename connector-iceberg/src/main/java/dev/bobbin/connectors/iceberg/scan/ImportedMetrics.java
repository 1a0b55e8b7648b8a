package dev.bobbin.connectors.iceberg.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.bobbin.spi.io.ParallelLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;

/**
 * Finds the columns whose metrics do not describe the rows of an imported file. The files of one import can differ in their types, so the
 * footer of each is read, once for each manifest and schema.
 */
final class ImportedMetrics {
    private record Key(String manifestLocation, HashCode schemaHash) {}

    private static final int MANIFESTS_PER_BATCH = 4;
    private static final int FILES_PER_BATCH = 256;
    private static final int BYTES_PER_MANIFEST = 512;
    private static final int BYTES_PER_FIELD = 24;

    private final WrittenSchemas writtenSchemas;
    private final FileIO files;
    private final Cache<Key, Set<Integer>> mismatchesByManifest = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 128)
            .weigher((Key _, Set<Integer> ids) -> BYTES_PER_MANIFEST + BYTES_PER_FIELD * ids.size())
            .executor(Runnable::run)
            .build();

    ImportedMetrics(WrittenSchemas writtenSchemas, FileIO files) {
        this.writtenSchemas = writtenSchemas;
        this.files = files;
    }

    /** Returns the IDs that {@link MetricsVerifier} finds in any file of {@code manifests}. */
    Set<Integer> findMismatchedIds(
            SnapshotDescriptor snapshot, List<ManifestFile> manifests, Map<Integer, PartitionSpec> specs) {
        HashCode schemaHash = Hashing.murmur3_128()
                .hashUnencodedChars(snapshot.schemaJson() + snapshot.nameMappingJson() + snapshot.hasRemovedSchemas());
        Set<Integer> mismatchedIds = new HashSet<>();
        List<ManifestFile> uncached = new ArrayList<>();
        for (ManifestFile manifest : manifests) {
            Optional.ofNullable(mismatchesByManifest.getIfPresent(new Key(manifest.path(), schemaHash)))
                    .ifPresentOrElse(mismatchedIds::addAll, () -> uncached.add(manifest));
        }
        Set<ManifestFile> manifestsWithoutFieldIds = new HashSet<>(writtenSchemas.selectManifestsWithImports(uncached));
        for (List<ManifestFile> batch : Iterables.partition(uncached, MANIFESTS_PER_BATCH)) {
            ParallelLoader.loadAll(batch, manifest -> {
                        try (ManifestReader<DataFile> entries = ManifestFiles.read(manifest, files, specs)) {
                            return verifyFiles(
                                    new MetricsVerifier(snapshot),
                                    manifestsWithoutFieldIds.contains(manifest)
                                            ? entries
                                            : Iterables.filter(entries, MetricsVerifier::hasCopiedMetrics),
                                    new Key(manifest.path(), schemaHash));
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    })
                    .forEach(mismatchedIds::addAll);
        }
        return mismatchedIds;
    }

    private Set<Integer> verifyFiles(MetricsVerifier verifier, Iterable<DataFile> entries, Key key) {
        Set<Integer> mismatchedIds = new HashSet<>();
        boolean isComplete = true;
        for (List<DataFile> batch : Iterables.partition(entries, FILES_PER_BATCH)) {
            for (Optional<Set<Integer>> result : ParallelLoader.loadAll(
                    batch,
                    file -> writtenSchemas
                            .findFooter(key.manifestLocation(), file.location(), file.fileSizeInBytes())
                            .map(footer -> verifier.findMismatchedIds(file, footer)))) {
                result.ifPresent(mismatchedIds::addAll);
                isComplete &= result.isPresent();
            }
        }
        if (isComplete) {
            mismatchesByManifest.put(key, Set.copyOf(mismatchedIds));
        }
        return mismatchedIds;
    }
}
