package dev.bobbin.connectors.files;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.scan.PartitionPruner;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** The files of a table whose footer or first rows are invalid or cannot be read. They fail only the queries that include their partitions. */
final class UnreadableFiles {
    private record UnreadableFile(FileEntry entry, Failure failure) {}

    private final Map<String, UnreadableFile> files = new ConcurrentSkipListMap<>();
    private volatile boolean hasTransientFailure;

    /** Applies {@code loader} to the files in parallel, records those that are invalid, and returns the others' results in order. */
    <R> List<R> loadReadable(List<FileEntry> entries, int concurrency, Function<FileEntry, R> loader) {
        return ParallelLoader.loadCancellably(entries, concurrency, entry -> loadFile(entry, loader)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Like {@link #loadReadable}, for one file. */
    <R> Optional<R> loadFile(FileEntry entry, Function<FileEntry, R> loader) {
        try {
            return Optional.of(loader.apply(entry));
        } catch (BobbinException e) {
            // The failure of an interrupted read says nothing about the file.
            if (Thread.currentThread().isInterrupted()) {
                throw e;
            }
            String code = e.getFailure().name();
            if (code.equals(ConnectorErrorCode.FILE_CHANGED.name())
                    || code.equals(ConnectorErrorCode.FILE_MISSING.name())
                    || e.getCause() instanceof AccessDeniedException) {
                hasTransientFailure = true;
            } else if (!code.equals(ConnectorErrorCode.FILE_CORRUPT.name())
                    && !code.equals(StandardErrorCode.NOT_SUPPORTED.name())) {
                throw e;
            }
            addFile(entry, e);
            return Optional.empty();
        }
    }

    void addFile(FileEntry entry, BobbinException error) {
        files.put(entry.location(), new UnreadableFile(entry, error.getFailure()));
    }

    boolean containsFile(FileEntry entry) {
        return files.containsKey(entry.location());
    }

    /** Returns whether a file may be readable in a later query that gets the same listing. */
    boolean hasTransientFailure() {
        return hasTransientFailure;
    }

    boolean isEmpty() {
        return files.isEmpty();
    }

    /** Fails if none of the table's {@code fileCount} files is readable, so that it has no columns. */
    void requireReadableFile(int fileCount) {
        if (files.size() == fileCount) {
            requireEmpty();
        }
    }

    void requireEmpty() {
        if (!files.isEmpty()) {
            throw new BobbinException(files.values().iterator().next().failure(), null);
        }
    }

    /** Fails unless {@code pruner}, a filter on {@code columns}, excludes the directory of each file. */
    void requirePruned(TableDirectory directory, PartitionPruner pruner, List<Column> columns) {
        findUnprunedFailure(directory, pruner, columns).ifPresent(failure -> {
            throw new BobbinException(failure, null);
        });
    }

    Optional<Failure> findUnprunedFailure(TableDirectory directory, PartitionPruner pruner, List<Column> columns) {
        for (UnreadableFile file : files.values()) {
            PartitionPath partition = directory.getPartition(file.entry());
            if (pruner.mayMatch(index -> Optional.of(columns.get(index))
                    .filter(column -> partition.values().containsKey(column.name()))
                    .map(column -> partition.getValue(column, file.entry())))) {
                return Optional.of(file.failure());
            }
        }
        return Optional.empty();
    }
}
