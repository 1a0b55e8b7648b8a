package dev.bobbin.worker.input;

import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.spool.client.Block;
import org.jspecify.annotations.Nullable;

/** The blocks that overlap a slice, by partition, object and offset. */
public interface SliceBlocks extends AutoCloseable {
    /** @param offset the bytes of the partition's earlier blocks. It may be 0 if the slice has the whole partition. */
    record SliceBlock(Block block, long offset) {
        /** Returns the start of {@code slice} relative to the block's first byte. */
        long getStart(ExchangeSlice slice) {
            return slice.getStartOffset(block.partition()) - offset;
        }

        long getEnd(ExchangeSlice slice) {
            return slice.getEndOffset(block.partition()) - offset;
        }

        long getOverlapBytes(ExchangeSlice slice) {
            return Math.min(getEnd(slice), block.data().remaining()) - Math.max(getStart(slice), 0);
        }
    }

    ExchangeSlice getSlice();

    /** Returns the next block, which is valid until the next call and must not be modified, or null at the end. */
    @Nullable
    SliceBlock readBlock();

    @Override
    void close();
}
