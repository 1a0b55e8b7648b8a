package dev.bobbin.filesystem;

import com.google.common.collect.Iterables;
import dev.bobbin.spi.io.BackgroundIo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hides the latency of an object store. Announced ranges are fetched in blocks ahead of their reader, and small
 * neighboring ranges share one request.
 */
final class PrefetchingFile implements InputFile {
    /** A scan holds a few blocks for each column, outside its task's memory, so they shrink with the heap. */
    static final int BLOCK_BYTES =
            Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() / 768), 256 << 10, 4 << 20);

    private static final int BLOCKS_AHEAD = 2;
    private static final int MAX_GAP_BYTES = 256 * 1024;

    private final class Block {
        private final Range range;
        /** The offset of the announced range, or of the merged ranges, that this block is a part of. */
        private final long sequenceOffset;

        private @Nullable CompletableFuture<byte[]> bytes;

        Block(Range range, long sequenceOffset) {
            this.range = range;
            this.sequenceOffset = sequenceOffset;
        }

        CompletableFuture<byte[]> startFetch() {
            if (bytes == null) {
                bytes = BackgroundIo.supply(() -> fetcher.apply(range));
            }
            return bytes;
        }

        void release() {
            if (bytes != null) {
                bytes.cancel(false);
                bytes = null;
            }
        }
    }

    private final FileEntry entry;
    private final Function<Range, byte[]> fetcher;
    private final TreeMap<Long, Block> blocks = new TreeMap<>();

    PrefetchingFile(FileEntry entry, Function<Range, byte[]> fetcher) {
        this.entry = entry;
        this.fetcher = fetcher;
    }

    @Override
    public FileEntry getEntry() {
        return entry;
    }

    @Override
    public void prefetch(List<Range> ranges) {
        for (Range range : mergeNeighbors(ranges)) {
            for (long offset = range.offset(); offset < range.getEnd(); offset += BLOCK_BYTES) {
                Block block =
                        new Block(new Range(offset, Math.min(BLOCK_BYTES, range.getEnd() - offset)), range.offset());
                blocks.put(offset, block);
                if (offset == range.offset()) {
                    var _ = block.startFetch();
                }
            }
        }
    }

    private static List<Range> mergeNeighbors(List<Range> ranges) {
        List<Range> merged = new ArrayList<>();
        for (Range range :
                ranges.stream().sorted(Comparator.comparingLong(Range::offset)).toList()) {
            Range last = Iterables.getLast(merged, null);
            if (last != null
                    && range.offset() - last.getEnd() <= MAX_GAP_BYTES
                    && range.getEnd() - last.offset() <= BLOCK_BYTES) {
                merged.set(
                        merged.size() - 1,
                        new Range(last.offset(), Math.max(last.getEnd(), range.getEnd()) - last.offset()));
            } else {
                merged.add(range);
            }
        }
        return merged;
    }

    @Override
    public void read(long position, byte[] buffer, int offset, int length) {
        for (int done = 0; done < length; ) {
            long start = position + done;
            Map.Entry<Long, Block> floor = blocks.floorEntry(start);
            if (floor == null || floor.getValue().range.getEnd() <= start) {
                System.arraycopy(
                        fetcher.apply(new Range(start, length - done)), 0, buffer, offset + done, length - done);
                return;
            }
            Range range = floor.getValue().range;
            int count = (int) Math.min(length - done, range.getEnd() - start);
            System.arraycopy(
                    awaitBlock(floor.getValue()), (int) (start - range.offset()), buffer, offset + done, count);
            done += count;
        }
    }

    private byte[] awaitBlock(Block block) {
        CompletableFuture<byte[]> bytes = block.startFetch();
        long offset = block.range.offset();
        blocks.subMap(block.sequenceOffset, offset).values().forEach(Block::release);
        for (Block next : Iterables.limit(blocks.tailMap(offset, false).values(), BLOCKS_AHEAD)) {
            if (next.sequenceOffset == block.sequenceOffset) {
                var _ = next.startFetch();
            }
        }
        return BackgroundIo.awaitCancellably(bytes);
    }

    @Override
    public void close() {
        blocks.values().forEach(Block::release);
    }
}
