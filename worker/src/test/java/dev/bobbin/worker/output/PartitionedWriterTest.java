package dev.bobbin.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.execution.partition.HashPartitioner;
import dev.bobbin.plan.stage.StageOutput;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PartitionedWriterTest {
    private static final int TASK_MEMORY_BYTES = 4 << 20;
    private static final int ROW_COUNT = TASK_MEMORY_BYTES / 2 / Long.BYTES;

    @Test
    void returnsBorrowedMemoryWhenOperatorsGrow() {
        StageOutput.Hash output = new StageOutput.Hash(List.of(0), 4, false, 0);
        HashPartitioner partitioner = new HashPartitioner(output, List.of(SimpleType.BIGINT));
        AtomicInteger writtenRowCount = new AtomicInteger();
        PartitionedWriter writer = new PartitionedWriter(
                List.of(SimpleType.BIGINT),
                output,
                partitioner.getPartitionCount(),
                partitioner::assignPartitions,
                TASK_MEMORY_BYTES,
                (_, rowCount, _) -> writtenRowCount.addAndGet(rowCount));
        long[] keys = new Random(1).longs(ROW_COUNT).toArray();
        writer.add(new Batch(ROW_COUNT, new LongVector(ROW_COUNT, keys, null)));

        writer.setOperatorBytes(TASK_MEMORY_BYTES / 4);
        assertThat(writtenRowCount).hasValue(0);

        writer.setOperatorBytes(TASK_MEMORY_BYTES / 2);
        assertThat(writtenRowCount).hasValue(ROW_COUNT);
    }
}
