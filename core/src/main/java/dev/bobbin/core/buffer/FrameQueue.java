package dev.bobbin.core.buffer;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A first-in, first-out queue of encoded frames in pooled slabs, each of which is freed as soon as it has been read. */
public final class FrameQueue {
    private static final int MIN_BLOCK_BYTES = 32 << 10;

    private final Deque<byte[]> slabs = new ArrayDeque<>();

    /** The sizes of the blocks before the last. A block is consecutive frames. */
    private final Deque<Integer> blockSizes = new ArrayDeque<>();

    private int lastBlockBytes;
    private long writtenBytes;
    private long readBytes;

    /** Copies the remaining bytes of {@code frame}. */
    public void add(ByteBuffer frame) {
        if (lastBlockBytes >= MIN_BLOCK_BYTES) {
            blockSizes.add(lastBlockBytes);
            lastBlockBytes = 0;
        }
        lastBlockBytes += frame.remaining();
        while (frame.hasRemaining()) {
            int offset = (int) writtenBytes & (SlabPool.TEXT_SLAB_BYTES - 1);
            if (offset == 0) {
                slabs.add(SlabPool.TEXT.take());
            }
            int length = Math.min(frame.remaining(), SlabPool.TEXT_SLAB_BYTES - offset);
            frame.get(slabs.getLast(), offset, length);
            writtenBytes += length;
        }
    }

    public long getSizeBytes() {
        return writtenBytes - readBytes;
    }

    /** Returns the size of the next {@link #removeBlock}. */
    public int getBlockSizeBytes() {
        return blockSizes.isEmpty() ? lastBlockBytes : blockSizes.getFirst();
    }

    /** Moves the first frames, at least one, to the start of {@code buffer}. */
    public ByteBuffer removeBlock(byte[] buffer) {
        ByteBuffer block = ByteBuffer.wrap(buffer, 0, getBlockSizeBytes());
        blockSizes.poll();
        while (block.hasRemaining()) {
            int offset = (int) readBytes & (SlabPool.TEXT_SLAB_BYTES - 1);
            int length = Math.min(block.remaining(), SlabPool.TEXT_SLAB_BYTES - offset);
            block.put(slabs.getFirst(), offset, length);
            readBytes += length;
            if (offset + length == SlabPool.TEXT_SLAB_BYTES) {
                SlabPool.TEXT.release(List.of(slabs.remove()));
            }
        }
        if (getSizeBytes() == 0) {
            clear();
        }
        return block.flip();
    }

    public void clear() {
        SlabPool.TEXT.release(List.copyOf(slabs));
        slabs.clear();
        blockSizes.clear();
        lastBlockBytes = 0;
        writtenBytes = 0;
        readBytes = 0;
    }
}
