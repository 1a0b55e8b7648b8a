package dev.bobbin.connectors.iceberg.backup;

import dev.bobbin.connectors.iceberg.scan.DeletionVectors;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.parquet.ParquetChecksums;
import dev.bobbin.spi.ConnectorErrorCode;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.jspecify.annotations.Nullable;

/** Compares the copies of data and delete files with the sizes in their manifests and with their own checksums, each once. It is thread-safe. */
final class CopyVerifier {
    /** @param vectorOffset one file can have several deletion vectors */
    private record Key(Path copy, long sizeBytes, @Nullable Long vectorOffset) {}

    private final FileStorage storage = new LocalStorage();
    private final Map<Key, Optional<String>> problems = new ConcurrentHashMap<>();

    /** Returns a text that names the original. */
    Optional<String> findProblem(ContentFile<?> original, Path copy) {
        Key key = new Key(
                copy,
                original.fileSizeInBytes(),
                original instanceof DeleteFile deletes ? deletes.contentOffset() : null);
        return problems.computeIfAbsent(key, _ -> verifyCopy(original, storage.describeFile(copy.toString())));
    }

    private Optional<String> verifyCopy(ContentFile<?> original, FileEntry copy) {
        if (copy.sizeBytes() != original.fileSizeInBytes()) {
            return Optional.of("File %s has %d bytes, but its manifest records %d"
                    .formatted(original.location(), copy.sizeBytes(), original.fileSizeInBytes()));
        }
        try (InputFile file = storage.openFile(copy)) {
            if (original.format() == FileFormat.PARQUET) {
                ParquetChecksums.verifyFile(file);
            } else if (original instanceof DeleteFile vector && vector.format() == FileFormat.PUFFIN) {
                byte[] bytes = new byte[Math.toIntExact(vector.contentSizeInBytes())];
                file.read(vector.contentOffset(), bytes, 0, bytes.length);
                var _ = DeletionVectors.parseVector(bytes, vector);
            }
            return Optional.empty();
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(ConnectorErrorCode.STORAGE_ERROR)) {
                throw e;
            }
            // A file that this process cannot decode, such as an encrypted one, is not damaged.
            return e.getFailure().hasCode(ConnectorErrorCode.FILE_CORRUPT)
                    ? Optional.of(e.getFailure().message().replace(copy.location(), original.location()))
                    : Optional.empty();
        }
    }
}
