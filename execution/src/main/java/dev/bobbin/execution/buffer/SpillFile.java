package dev.bobbin.execution.buffer;

import dev.bobbin.core.codec.BatchDecoder;
import dev.bobbin.core.codec.BatchEncoder;
import dev.bobbin.core.codec.BlockSource;
import dev.bobbin.core.codec.ByteSink;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.execution.task.OperatorContext;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows in a temporary file, as checksummed blocks. The file is created at the first block and deleted with the morsel. */
public final class SpillFile {

    private final List<Type> types;
    private final OperatorContext context;
    private final BlockFile file;
    private @Nullable Writer writer;

    public SpillFile(List<Type> types, OperatorContext context) {
        this.types = types;
        this.context = context;
        file = new BlockFile(context.getMorsel().getEnvironment().getSpillSpace());
        context.getMorsel().addCleanupAction(file::delete);
    }

    public void writeBlock(Batch batch) {
        context.yieldIfNeeded();
        Writer current = getWriter();
        current.sink.reset();
        current.encoder.encode(batch, current.sink);
        writeFrames(current.sink.toByteBuffer());
    }

    /** Appends encoded rows as a block, and returns its index. */
    public int writeFrames(ByteBuffer frames) {
        context.recordSpill(frames.remaining());
        return file.append(frames);
    }

    /** Frees the write buffers and the file descriptor. A later write allocates them again. */
    void finishWriting() {
        writer = null;
        file.closeChannel();
    }

    /** Returns the rows of one block, which stay valid. */
    public Batch readBlock(int blockIndex) {
        return new BatchDecoder(types).decode(readFrames(blockIndex, new byte[getSizeBytes(blockIndex)]));
    }

    /** Returns all rows. Every call gives the same batches. */
    BatchSource read() {
        return read(IntStream.range(0, file.getBlockCount()).iterator());
    }

    BatchSource read(Iterator<Integer> blockIndexes) {
        return new BlockSource(types, IntStream.range(0, types.size()).boxed().toList()) {
            private byte[] buffer = new byte[0];

            @Override
            protected @Nullable ByteBuffer nextBlock() {
                if (!blockIndexes.hasNext()) {
                    return null;
                }
                int blockIndex = blockIndexes.next();
                buffer = Buffers.ensureLength(buffer, getSizeBytes(blockIndex));
                return readFrames(blockIndex, buffer);
            }

            @Override
            public void close() {
                file.closeChannel();
            }
        };
    }

    public int getSizeBytes(int blockIndex) {
        return file.getSizeBytes(blockIndex);
    }

    /** Reads the encoded rows of one block into the start of {@code buffer}. */
    public ByteBuffer readFrames(int blockIndex, byte[] buffer) {
        context.yieldIfNeeded();
        return file.read(blockIndex, buffer);
    }

    public void delete() {
        writer = null;
        file.delete();
    }

    private Writer getWriter() {
        if (writer == null) {
            writer = new Writer(new BatchEncoder(types.size()), new ByteSink());
        }
        return writer;
    }

    private record Writer(BatchEncoder encoder, ByteSink sink) {}
}
