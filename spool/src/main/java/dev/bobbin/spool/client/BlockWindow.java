package dev.bobbin.spool.client;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** One or more consecutive blocks of a reader. Where one window ends and the next starts depends on timing. */
public final class BlockWindow implements AutoCloseable {
    private final List<Block> blocks = new ArrayList<>();
    private final List<ByteBuf> buffers = new ArrayList<>();

    BlockWindow() {}

    /** Returns a window of blocks on the heap. */
    public static BlockWindow of(List<Block> blocks) {
        BlockWindow window = new BlockWindow();
        window.blocks.addAll(blocks);
        return window;
    }

    public List<Block> blocks() {
        return blocks;
    }

    void add(List<Block> moreBlocks, ByteBuf buffer) {
        blocks.addAll(moreBlocks);
        buffers.add(buffer);
    }

    @Override
    public void close() {
        buffers.forEach(ByteBuf::release);
        buffers.clear();
    }
}
