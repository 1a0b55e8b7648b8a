package dev.bobbin.execution;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.task.MorselContext;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.scan.ReadAheadSource;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scan of remote storage, which reserves its read-ahead buffer from the morsel's memory until its last row. The reservation depends on
 * the morsel descriptor alone, so that other operators spill at the same rows in every attempt.
 */
final class RemoteScan implements BatchSource {
    private static final int TASK_MEMORY_DIVISOR = 4;
    private static final long MAX_BUFFER_BYTES = 128 << 20;

    private final OperatorContext memory;
    private final BatchSource source;

    RemoteScan(List<Split> splits, Function<Split, BatchSource> opener, MorselContext morsel) {
        long limitBytes = Math.min(morsel.getMemoryLimitBytes() / TASK_MEMORY_DIVISOR, MAX_BUFFER_BYTES);
        memory = new OperatorContext(morsel).createMemoryHolder();
        memory.setUsedBytes(Math.min(
                limitBytes, splits.stream().mapToLong(Split::readSizeBytes).sum()));
        source = new ReadAheadSource(splits, opener, morsel.getEnvironment()::awaitStorage, limitBytes);
    }

    @Override
    public @Nullable Batch next() {
        Batch batch = source.next();
        if (batch == null) {
            close();
        }
        return batch;
    }

    @Override
    public void close() {
        memory.finish();
        source.close();
    }
}
