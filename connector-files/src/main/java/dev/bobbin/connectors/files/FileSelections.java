package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.formats.table.FooterReservation;
import dev.bobbin.spi.io.LoadLocks;
import java.util.List;

/** Loads the footers of a bounded number of files, and caches the tables of such selections from large tables. It is thread-safe. */
final class FileSelections {
    static final long MAX_CACHED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** Bounds the heap that an entry takes beside its files, which is not weighed. */
    private static final int MAX_CACHED_TABLE_COUNT = 100;

    private record Selection(ParquetSchema schema, List<FileEntry> files) {}

    private final FileStorage storage;
    private final FooterCache footers;
    private final int maxFileCount;
    private final LoadLocks<Selection> loadLocks = new LoadLocks<>();
    private final Cache<Selection, ParquetTable> tables = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .weigher((Selection _, ParquetTable table) ->
                    Ints.saturatedCast(MAX_CACHED_BYTES / MAX_CACHED_TABLE_COUNT + table.estimateHeapBytes()))
            .build();

    FileSelections(FileStorage storage, FooterCache footers, int maxFileCount) {
        this.storage = storage;
        this.footers = footers;
        this.maxFileCount = maxFileCount;
    }

    int getMaxFileCount() {
        return maxFileCount;
    }

    ParquetTable loadTable(ParquetSchema schema, List<FileEntry> files) {
        // A view would retain the whole listing.
        Selection key = new Selection(schema, List.of(files.toArray(FileEntry[]::new)));
        return loadLocks.callLocked(key, () -> {
            ParquetTable table = tables.getIfPresent(key);
            if (table == null) {
                UnreadableFiles unreadableFiles = new UnreadableFiles();
                table = new ParquetTable(
                        storage, schema, loadFooters(schema.directory(), files, unreadableFiles), unreadableFiles);
                if (!unreadableFiles.hasTransientFailure()) {
                    tables.put(key, table);
                }
            }
            return table;
        });
    }

    /** Returns those of {@code files} that are readable, and adds the others to {@code unreadableFiles}. */
    List<ParquetFile> loadFooters(TableDirectory directory, List<FileEntry> files, UnreadableFiles unreadableFiles) {
        int concurrency = ColumnarFile.getFooterConcurrency(directory.location());
        try (FooterReservation reservation = new FooterReservation()) {
            return unreadableFiles.loadReadable(files, concurrency, entry -> {
                ParquetFile file = new ParquetFile(directory, entry, footers.getRetainedFooter(storage, entry));
                reservation.reserveBytes(file.estimateHeapBytes(), directory.location());
                return file;
            });
        }
    }
}
