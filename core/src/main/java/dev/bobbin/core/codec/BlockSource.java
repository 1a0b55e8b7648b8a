package dev.bobbin.core.codec;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decodes a sequence of blocks into batches of a useful size: it merges small frames and divides large ones. */
public abstract class BlockSource implements BatchSource {
    private static final int MIN_ROW_COUNT = Batch.TARGET_ROW_COUNT / 8;
    private static final int MAX_ROW_COUNT = Batch.TARGET_ROW_COUNT * 4;
    private static final long MAX_MERGED_BYTES = 1 << 20;

    private final BatchDecoder decoder;

    private @Nullable ByteBuffer block = ByteBuffer.allocate(0);
    private @Nullable Batch frame;
    private int frameOffset;
    private long decodedRowCount;

    protected BlockSource(List<Type> types, List<Integer> outputColumns) {
        this(new BatchDecoder(types, outputColumns, Map.of()));
    }

    protected BlockSource(BatchDecoder decoder) {
        this.decoder = decoder;
    }

    /** Returns the next block, or null at the end. The previous block is no longer used. */
    protected abstract @Nullable ByteBuffer nextBlock();

    /** Returns the rows of all frames so far. */
    protected final long getDecodedRowCount() {
        return decodedRowCount;
    }

    /**
     * Returns the next frame whose bucket passes {@code bucketFilter}, or null at the end. It is not decoded, and is valid until the next
     * call. A source is read either with this method or with {@link #next}.
     */
    public final @Nullable ByteBuffer readFrame(IntPredicate bucketFilter) {
        while (advanceToFrame()) {
            ByteBuffer frames = requireNonNull(block);
            int start = frames.position();
            FrameHeader header = FrameHeader.skipFrame(frames);
            decodedRowCount += header.rowCount();
            if (bucketFilter.test(header.bucket())) {
                return frames.slice(start, frames.position() - start);
            }
        }
        return null;
    }

    @Override
    public final @Nullable Batch next() {
        Batch current = peekSmallRowCount() > 0 ? null : peekFrame();
        if (current == null || isSmall(current)) {
            return mergeSmallFrames();
        }
        int remaining = current.rowCount() - frameOffset;
        int count = remaining <= MAX_ROW_COUNT ? remaining : Batch.TARGET_ROW_COUNT;
        Batch batch = current.slice(frameOffset, count);
        frameOffset += count;
        frame = count == remaining ? null : current;
        return batch;
    }

    /** One large row is a frame of its own, and merging would only copy it. */
    private static boolean isSmall(Batch frame) {
        return frame.rowCount() < MIN_ROW_COUNT
                && (frame.rowCount() > 1 || frame.getLogicalSizeBytes() < MAX_MERGED_BYTES);
    }

    private @Nullable Batch mergeSmallFrames() {
        decoder.startMerge();
        int rowCount = 0;
        while (rowCount < Batch.TARGET_ROW_COUNT && decoder.getMergedBytes() < MAX_MERGED_BYTES) {
            int smallRowCount = peekSmallRowCount();
            if (smallRowCount > 0) {
                decoder.mergeFrame(requireNonNull(block));
                decodedRowCount += smallRowCount;
                rowCount += smallRowCount;
                continue;
            }
            Batch decoded = peekFrame();
            if (decoded == null || !isSmall(decoded)) {
                break;
            }
            decoder.mergeDecodedFrame();
            rowCount += decoded.rowCount();
            frame = null;
        }
        return rowCount == 0 ? null : decoder.finishMerge(rowCount);
    }

    /** Returns the row count of the next frame if that shows it to be small before it is decoded, and else 0. */
    private int peekSmallRowCount() {
        int rowCount = frame == null && advanceToFrame()
                ? FrameHeader.peek(requireNonNull(block)).rowCount()
                : 0;
        return rowCount > 1 && rowCount < MIN_ROW_COUNT ? rowCount : 0;
    }

    /** Returns false at the end of the last block. */
    private boolean advanceToFrame() {
        while (block != null && !block.hasRemaining()) {
            block = nextBlock();
        }
        return block != null;
    }

    private @Nullable Batch peekFrame() {
        if (frame == null && advanceToFrame()) {
            frame = decoder.decode(requireNonNull(block));
            frameOffset = 0;
            decodedRowCount += frame.rowCount();
        }
        return frame;
    }
}
