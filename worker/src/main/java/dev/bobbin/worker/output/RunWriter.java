package dev.bobbin.worker.output;

import dev.bobbin.core.result.StoredPage;
import dev.bobbin.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes each run of chunks as one block for each partition, which is the concatenation of their blocks in order. */
public final class RunWriter {
    /** A block is the least that a reader can fetch. */
    private static final int MAX_MERGED_BYTES = 1 << 20;

    private final BiConsumer<Integer, List<OutputBlock>> sink;
    private final boolean writesPages;
    private @Nullable StoredPage lastPage;
    private int pageCount;

    /** @param sink receives a partition and the parts of its next block */
    public RunWriter(StageOutput output, BiConsumer<Integer, List<OutputBlock>> sink) {
        this.sink = sink;
        writesPages = output instanceof StageOutput.Result;
    }

    /** Returns the partition count of the object, given that of any of its morsels. */
    public int getPartitionCount(int morselPartitionCount) {
        return writesPages ? pageCount : morselPartitionCount;
    }

    void writeRun(List<OutputChunk> chunks) {
        if (writesPages) {
            chunks.forEach(chunk -> chunk.streamPartitions().forEach(_ -> writePage(chunk.readBlock())));
            return;
        }
        long[] partitionsAndChunks = IntStream.range(0, chunks.size())
                .boxed()
                .flatMapToLong(index -> chunks.get(index)
                        .streamPartitions()
                        .mapToLong(partition -> (long) partition << Integer.SIZE | index))
                .sorted()
                .toArray();
        List<OutputBlock> parts = new ArrayList<>();
        long sizeBytes = 0;
        long rowCount = 0;
        for (long partitionAndChunk : partitionsAndChunks) {
            OutputBlock block = chunks.get((int) partitionAndChunk).readBlock();
            if (!parts.isEmpty()
                    && (block.partition() != parts.getFirst().partition()
                            || sizeBytes + block.data().remaining() > MAX_MERGED_BYTES
                            || rowCount + block.rowCount() > Integer.MAX_VALUE)) {
                writeBlock(parts);
                sizeBytes = 0;
                rowCount = 0;
            }
            parts.add(block);
            sizeBytes += block.data().remaining();
            rowCount += block.rowCount();
        }
        writeBlock(parts);
    }

    private void writeBlock(List<OutputBlock> parts) {
        if (!parts.isEmpty()) {
            sink.accept(parts.getFirst().partition(), parts);
            parts.clear();
        }
    }

    /** Each page is a partition, and describes the pages before it in the object. */
    private void writePage(OutputBlock block) {
        byte[] encoded = new byte[block.data().remaining()];
        block.data().get(encoded);
        lastPage = StoredPage.decode(encoded).placeAfter(lastPage);
        sink.accept(pageCount, List.of(new OutputBlock(pageCount++, block.rowCount(), lastPage.encode())));
    }
}
