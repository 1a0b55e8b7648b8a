package dev.bobbin.formats.footer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.filesystem.LocalFileVersions;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.orc.OrcFooters;
import dev.bobbin.formats.parquet.ChunkIndexes;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.spi.io.LoadLocks;
import dev.bobbin.spi.io.PrefetchQueue;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The Parquet and ORC footers that this process has read, by file version. */
public final class FooterCache {
    private static final int BYTES_PER_CHUNK = 128;
    private static final int BYTES_PER_CHUNK_INDEXES = 48;
    private static final int BYTES_PER_FILE = 512;
    private static final long MAX_WEIGHT_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /**
     * The footer of a file as the storage has it now.
     *
     * @param entry what to open for the rest of the file
     * @param version differs once the file is overwritten
     */
    public record CurrentFile(FileEntry entry, String version, ParquetFooter footer) {}

    /** @param checkedStorage set for the results of {@link #getCurrentFile} */
    private record Key(
            FileEntry file, long importId, @Nullable FileStorage checkedStorage) {}

    /** @param checkNanos the {@link System#nanoTime} at or after which the storage had this version */
    private record Entry(CurrentFile file, long checkNanos) {}

    private final long maxWeightBytes;
    private final Cache<Key, Entry> footers;

    /**
     * The footers above a 16th of {@link #maxWeightBytes}, from the least recently used. {@link #footers} prefers frequently used entries, and would
     * evict a heavy one during its own insertion.
     */
    @GuardedBy("largeFooters")
    private final SequencedMap<Key, Entry> largeFooters = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    /** The footers that {@link #footers} may have evicted, but that a table still refers to. */
    private final Cache<FileEntry, ParquetFooter> retainedFooters =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final LoadLocks<Key> loadLocks = new LoadLocks<>();

    public FooterCache() {
        this(MAX_WEIGHT_BYTES);
    }

    public FooterCache(long maxWeightBytes) {
        this.maxWeightBytes = maxWeightBytes;
        footers = Caffeine.newBuilder()
                .maximumWeight(maxWeightBytes)
                .weigher((Key _, Entry entry) -> getWeight(entry))
                .executor(Runnable::run)
                .build();
    }

    /** Every footer must fit, or each split of its file would hold a copy. */
    private int getWeight(Entry entry) {
        return (int) Math.min(maxWeightBytes / 2, estimateSizeBytes(entry.file().footer()));
    }

    /** Like {@link #getFooter}, and finds the footer again for as long as the caller refers to it. */
    public ParquetFooter getRetainedFooter(FileStorage storage, FileEntry entry) {
        ParquetFooter footer = retainedFooters.getIfPresent(entry);
        if (footer != null) {
            return footer;
        }
        ParquetFooter loaded = getFooter(storage, entry);
        return retainedFooters.get(entry, _ -> loaded);
    }

    /** Returns the footer, and opens the file only if it is not cached. */
    public ParquetFooter getFooter(FileStorage storage, FileEntry entry) {
        return getFooter(storage, entry, 0);
    }

    /** @param importId for an {@code entry} without a version, tells apart the files that have had its location and size */
    public ParquetFooter getFooter(FileStorage storage, FileEntry entry, long importId) {
        Key key = new Key(entry, importId, null);
        return getEntry(
                        key,
                        _ -> true,
                        _ -> new Entry(new CurrentFile(entry, entry.version(), readFooter(storage, entry)), 0))
                .file()
                .footer();
    }

    /** The splits of a file share one load, while the footers of a large table load in parallel. {@code loader} gets the invalid entry. */
    private Entry getEntry(Key key, Predicate<Entry> isValid, Function<@Nullable Entry, Entry> loader) {
        Entry cached = findEntry(key);
        if (cached != null && isValid.test(cached)) {
            return cached;
        }
        return loadLocks.callLocked(key, () -> {
            Entry previous = findEntry(key);
            Entry entry = previous != null && isValid.test(previous) ? previous : loader.apply(previous);
            putEntry(key, entry);
            return entry;
        });
    }

    private @Nullable Entry findEntry(Key key) {
        Entry small = footers.getIfPresent(key);
        if (small != null) {
            return small;
        }
        synchronized (largeFooters) {
            return largeFooters.get(key);
        }
    }

    /** An overwritten file can move from one cache to the other. */
    private void putEntry(Key key, Entry entry) {
        boolean isLarge = getWeight(entry) > maxWeightBytes / 16;
        synchronized (largeFooters) {
            largeFooters.remove(key);
            if (isLarge) {
                largeFooters.put(key, entry);
                while (largeFooters.values().stream().mapToLong(this::getWeight).sum() > maxWeightBytes) {
                    largeFooters.pollFirstEntry();
                }
            }
        }
        if (isLarge) {
            footers.invalidate(key);
        } else {
            footers.put(key, entry);
        }
    }

    /**
     * Like {@link #getFooter} for an {@code entry} without a version, but notices a file that was overwritten before the current scan
     * began. A cached footer costs one request for each scan, and another costs none but its read.
     */
    public CurrentFile getCurrentFile(FileStorage storage, FileEntry entry, long importId) {
        return getCurrentFile(
                storage, entry, importId, PrefetchQueue.getCurrentSplit().getScanStartNanos());
    }

    /** Notices a file that was overwritten before the {@link System#nanoTime} {@code scanStartNanos}. */
    public CurrentFile getCurrentFile(FileStorage storage, FileEntry entry, long importId, long scanStartNanos) {
        Key key = new Key(entry, importId, storage);
        return getEntry(
                        key,
                        cached -> cached.checkNanos() - scanStartNanos > 0,
                        cached -> checkFile(storage, entry, cached))
                .file();
    }

    private static Entry checkFile(FileStorage storage, FileEntry entry, @Nullable Entry cached) {
        long checkNanos = System.nanoTime();
        boolean isLocal = LocalStorage.findPath(entry.location()).isPresent();
        String version = isLocal || cached != null ? fetchVersion(storage, entry) : "";
        CurrentFile current;
        if (cached != null && !version.isEmpty() && version.equals(cached.file().version())) {
            current = cached.file();
        } else {
            try (InputFile file = new TailBufferedFile(storage.openFile(entry))) {
                ParquetFooter footer = parseFooter(file);
                current = new CurrentFile(
                        file.getEntry(), isLocal ? version : file.getEntry().version(), footer);
            }
        }
        return new Entry(current, checkNanos);
    }

    /** Returns the {@link CurrentFile#version} that the storage has now, or an empty one if it is unknown or the size differs. */
    public static String fetchVersion(FileStorage storage, FileEntry entry) {
        FileEntry described = LocalFileVersions.describeListedFile(storage, entry.location());
        return described.sizeBytes() == entry.sizeBytes() ? Strings.nullToEmpty(described.version()) : "";
    }

    /** Reads a footer without caching it. */
    public static ParquetFooter readFooter(FileStorage storage, FileEntry entry) {
        try (InputFile file = new TailBufferedFile(storage.openFile(entry))) {
            return parseFooter(file);
        }
    }

    private static ParquetFooter parseFooter(InputFile file) {
        return OrcFooters.isOrcFile(file) ? OrcFooters.readFooter(file) : ParquetFooter.read(file);
    }

    public static int estimateSizeBytes(ParquetFooter footer) {
        long chunkBytes = footer.rowGroups().stream()
                .flatMap(group -> group.chunks().stream())
                .mapToLong(chunk ->
                        BYTES_PER_CHUNK + (chunk.indexes().equals(ChunkIndexes.NONE) ? 0 : BYTES_PER_CHUNK_INDEXES))
                .sum();
        return Ints.saturatedCast(BYTES_PER_FILE + chunkBytes);
    }
}
