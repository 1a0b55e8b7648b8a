package dev.bobbin.connectors.hive.planning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.bobbin.connectors.hive.schema.HiveSchema;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.spi.io.LoadLocks;
import java.util.List;
import java.util.Objects;

/** Keeps the footers, samples and statistics of a selection of partitions for as long as its listing stays the same. It is thread-safe. */
public final class FileSetCache {
    private static final int MAX_KILOBYTES =
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 8 / 1024);

    /** Bounds the heap that an entry takes beside its files, which is not weighed. */
    private static final int MAX_ENTRY_COUNT = 125;

    private record Key(FileStorage storage, HiveSchema schema, List<ListedPartition> partitions) {}

    private final FooterCache footers;
    private final LoadLocks<Key> loadLocks = new LoadLocks<>();
    private final Cache<Key, HiveFileSet> fileSets = Caffeine.newBuilder()
            .maximumWeight(MAX_KILOBYTES)
            .weigher((Key _, HiveFileSet files) ->
                    Ints.saturatedCast(MAX_KILOBYTES / MAX_ENTRY_COUNT + files.getHeapBytes() / 1024))
            .build();

    public FileSetCache(FooterCache footers) {
        this.footers = footers;
    }

    HiveFileSet loadFileSet(FileStorage storage, HiveSchema schema, List<ListedPartition> partitions) {
        Key key = new Key(storage, schema, partitions);
        return loadLocks.callLocked(
                key,
                () -> Objects.requireNonNullElseGet(fileSets.getIfPresent(key), () -> {
                    HiveFileSet loaded = new HiveFileSet(storage, footers, schema, partitions);
                    if (!loaded.hasUnreadableFile()) {
                        fileSets.put(key, loaded);
                    }
                    return loaded;
                }));
    }
}
