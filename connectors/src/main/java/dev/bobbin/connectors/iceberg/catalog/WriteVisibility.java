package dev.bobbin.connectors.iceberg.catalog;

import dev.bobbin.connectors.ConnectorErrorCode;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import dev.bobbin.connectors.storage.FileEntry;
import dev.bobbin.connectors.storage.FileStorage;
import dev.bobbin.connectors.storage.LocalStorage;
import dev.bobbin.connectors.storage.ParallelLoader;
import dev.bobbin.core.error.BobbinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the coordinator and the workers of a write see each other's files. One node cannot tell a shared file system from
 * its empty mount point.
 *
 * @param root the catalog's configured location, if it has one
 */
record WriteVisibility(FileStorage storage, @Nullable String root) {
    private static final String MARKER_NAME = ".bobbin-mount-check";

    /** The coordinator calls this while it plans a write to {@code writeDirectory}. */
    void createMarker(String writeDirectory) {
        findMarker(writeDirectory).ifPresent(marker -> {
            try {
                Files.createDirectories(marker);
            } catch (IOException e) {
                throw FileStorage.createError("create", marker.toString(), e);
            }
        });
    }

    /** A worker calls this before it writes. The error is retryable, so that the task moves to another worker. */
    void checkMarker(String writeDirectory) {
        findMarker(writeDirectory).filter(marker -> !Files.isDirectory(marker)).ifPresent(marker -> {
            throw new BobbinException(
                    ConnectorErrorCode.STORAGE_ERROR,
                    "This worker does not see the directory %s, which the coordinator has. Check that both have mounted it"
                            .formatted(marker));
        });
    }

    /** Returns the error of the first of {@code files} that this node does not see with its reported size. */
    Optional<BobbinException> findInvisibleFile(List<WrittenFile> files) {
        return ParallelLoader.loadAll(files, this::findFileError).stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<BobbinException> findFileError(WrittenFile file) {
        try {
            return storage.describeFile(file.location()).sizeBytes() == file.sizeBytes()
                    ? Optional.empty()
                    : Optional.of(new FileEntry(file.location(), file.sizeBytes(), "").createChangedError());
        } catch (BobbinException e) {
            if (!e.getFailure().hasCode(ConnectorErrorCode.FILE_MISSING)) {
                throw e;
            }
            return Optional.of(new BobbinException(
                    ConnectorErrorCode.FILE_MISSING,
                    "The coordinator does not see the file %s, which a worker wrote, so nothing was committed. Check that all nodes share its storage"
                            .formatted(file.location())));
        }
    }

    /**
     * Returns a directory on the file system of {@code writeDirectory} that no statement deletes. Outside the root, that is the
     * parent of the table's directory, or the table's {@code write.data.path}.
     */
    private Optional<Path> findMarker(String writeDirectory) {
        return LocalStorage.findPath(writeDirectory)
                .flatMap(directory -> Optional.ofNullable(root)
                        .flatMap(LocalStorage::findPath)
                        .filter(path -> directory.startsWith(path) && Files.isWritable(path))
                        .map(path -> path.resolve(MARKER_NAME))
                        .or(() -> Optional.ofNullable(directory.getParent())
                                .map(data -> data.endsWith("data")
                                        ? data.resolve("../..").normalize()
                                        : data)));
    }
}
