package dev.bobbin.execution.window;

import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.task.MorselEnvironment;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.ExchangeSlice;
import java.util.List;

/**
 * Reads single ranges of a stage. Every morsel reads a range in the same order, so all of them order rows that tie
 * equally.
 *
 * @param slice the ranges that the morsel is responsible for
 */
public record RangeReader(ExchangeRead read, ExchangeSlice slice, MorselEnvironment environment) {
    boolean isOwnRange(int range) {
        return range >= slice.partitionStart() && range < slice.partitionEnd();
    }

    /** Returns {@code columns}, which index the output columns of the read. */
    BatchSource openRange(int range, List<Integer> columns) {
        if (isOwnRange(range)) {
            environment.reportProgress(
                    (double) (range - slice.partitionStart()) / (slice.partitionEnd() - slice.partitionStart()));
        }
        return environment.openExchange(
                new ExchangeRead(
                        read.inputId(),
                        read.stageId(),
                        read.savedTypes(),
                        columns.stream().map(read.outputColumns()::get).toList()),
                ExchangeSlice.ofPartition(range));
    }
}
