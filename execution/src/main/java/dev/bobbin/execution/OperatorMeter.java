package dev.bobbin.execution;

import dev.bobbin.core.statistics.OperatorStatistics;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.OperatorContext;
import org.jspecify.annotations.Nullable;

/** Counts the rows and the time of one plan node, however often it is opened, and passes a yield point for each batch. */
final class OperatorMeter {
    private final int nodeIndex;
    private final OperatorContext context;
    private long rowCount;
    private long wallNanos;

    OperatorMeter(int nodeIndex, OperatorContext context) {
        this.nodeIndex = nodeIndex;
        this.context = context;
    }

    OperatorContext getContext() {
        return context;
    }

    /** The returned source closes {@code source} at its end, and then drops its reference. */
    BatchSource measureSource(BatchSource source) {
        return Sources.generate(() -> measureNext(source), source::close);
    }

    private @Nullable Batch measureNext(BatchSource source) {
        context.yieldIfNeeded();
        long startNanos = System.nanoTime();
        Batch batch = source.next();
        wallNanos += System.nanoTime() - startNanos;
        rowCount += batch == null ? 0 : batch.rowCount();
        return batch;
    }

    OperatorStatistics getStatistics() {
        return new OperatorStatistics(
                nodeIndex, rowCount, wallNanos, context.getPeakBytes(), context.getSpilledBytes());
    }
}
