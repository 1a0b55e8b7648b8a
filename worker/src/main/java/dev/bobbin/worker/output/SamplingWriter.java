package dev.bobbin.worker.output;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.plan.stage.StageOutput;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Writes every row to its partition, and every n-th row also to one further partition, where n doubles whenever the sample is full. */
final class SamplingWriter implements OutputWriter {
    private final List<Type> types;
    private final long taskMemoryBytes;
    private final BlockSink sink;
    private final int maxSampleRowCount;
    private final long maxSampleBytes;
    private final PartitionedWriter writer;
    private BatchBuilder sample;
    private long stride = 1;
    private long rowCount;

    SamplingWriter(
            List<Type> types,
            StageOutput output,
            int partitionCount,
            BiConsumer<Batch, int[]> partitioner,
            int maxSampleRowCount,
            long taskMemoryBytes,
            BlockSink sink) {
        this.taskMemoryBytes = taskMemoryBytes;
        this.sink = sink;
        this.types = types;
        this.maxSampleRowCount = maxSampleRowCount;
        maxSampleBytes = Math.min(taskMemoryBytes / 8, 1024L * maxSampleRowCount);
        writer = new PartitionedWriter(types, output, partitionCount, partitioner, taskMemoryBytes, sink);
        sample = new BatchBuilder(types, 0);
    }

    @Override
    public void add(Batch batch) {
        writer.add(batch);
        int[] rows = IntStream.iterate(
                        (int) Math.min(Math.floorMod(-rowCount, stride), batch.rowCount()),
                        row -> row < batch.rowCount(),
                        row -> (int) Math.min(row + stride, batch.rowCount()))
                .toArray();
        sample.appendRows(batch, rows, 0, rows.length);
        rowCount += batch.rowCount();
        while (sample.getRowCount() > maxSampleRowCount
                || (sample.getRowCount() > 1 && sample.getLogicalSizeBytes() > maxSampleBytes)) {
            int[] evenRows = IntStream.range(0, Math.ceilDiv(sample.getRowCount(), 2))
                    .map(index -> 2 * index)
                    .toArray();
            Batch full = sample.build();
            sample = new BatchBuilder(types, evenRows.length);
            sample.appendRows(full, evenRows, 0, evenRows.length);
            stride *= 2;
        }
    }

    @Override
    public void setOperatorBytes(long sizeBytes) {
        writer.setOperatorBytes(sizeBytes);
    }

    @Override
    public int finish() {
        int partitionCount = writer.finish();
        OutputWriter sampleWriter = new PartitionedWriter(
                types,
                new StageOutput.Single(),
                1,
                (_, _) -> {},
                taskMemoryBytes,
                (_, blockRowCount, data) -> sink.accept(partitionCount, blockRowCount, data));
        if (sample.getRowCount() > 0) {
            sampleWriter.add(sample.build());
        }
        return partitionCount + sampleWriter.finish();
    }
}
