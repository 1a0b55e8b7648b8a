package dev.bobbin.execution.sort;

import com.google.common.collect.Lists;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.execution.buffer.RowBuffer;
import dev.bobbin.execution.hash.RowStore;
import dev.bobbin.execution.operator.BatchFilter;
import dev.bobbin.execution.operator.BatchSizeLimiter;
import dev.bobbin.execution.operator.LimitOperator;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.OperatorContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stable sort that spills sorted runs. With a limit it keeps only the best rows, and filters the input by the last. */
public final class ExternalSorter {
    private static final int MAX_MERGE_WIDTH = 64;
    /** A run in a merge holds an encoded, a decoded and a buffered block, with room for growth. */
    private static final int MERGE_BLOCKS_PER_RUN = 4;

    private final RowOrder order;
    private final long limit;
    private final OperatorContext memory;
    private RowSorter sorter;
    private List<RowBuffer> runs = new ArrayList<>();
    private RowStore buffer;
    private @Nullable BatchFilter thresholdFilter;

    /** Null without a limit, and once the keys alone are too large. */
    private @Nullable SpilledKeys spilledKeys;

    /** {@code memory} is a share of its own. */
    public ExternalSorter(RowOrder order, long limit, OperatorContext memory) {
        this.order = order;
        this.limit = limit;
        this.memory = memory;
        sorter = new RowSorter(order, memory::yieldIfNeeded);
        buffer = new RowStore(order.types());
    }

    /** Returns the first {@code limit} rows of {@code input} in order. */
    public static BatchSource sort(BatchSource input, RowOrder order, long limit, OperatorContext context) {
        OperatorContext memory = context.createMemoryHolder();
        BatchSource sorted = Sources.defer(() -> new ExternalSorter(order, limit, memory).sortAll(input));
        return Sources.runAfter(new LimitOperator(sorted, 0, limit), () -> {
            memory.finish();
            input.close();
        });
    }

    /** Consumes {@code input} and returns at least the limit of its rows in order. A further call reuses the memory of this one. */
    public BatchSource sortAll(BatchSource input) {
        buffer.reset();
        runs = new ArrayList<>();
        thresholdFilter = null;
        spilledKeys = limit < Integer.MAX_VALUE ? new SpilledKeys(order, limit, memory::yieldIfNeeded) : null;
        memory.setUsedBytes(0);
        Sources.drain(input, this::addBatch);
        return finishSort();
    }

    private void addBatch(Batch batch) {
        if (memory.isOverLimit()) {
            spillRun();
        }
        buffer.append(thresholdFilter == null ? batch : thresholdFilter.apply(batch));
        if (buffer.getRowCount() / 2 >= Math.max(limit, Batch.TARGET_ROW_COUNT / 4)) {
            dropRowsPastLimit();
        }
        memory.setUsedBytes(VectorBuilder.estimateCapacityBytes(buffer.getLogicalSizeBytes())
                + (long) RowSorter.BYTES_PER_ROW * buffer.getRowCount()
                + (spilledKeys == null ? 0 : spilledKeys.getSizeBytes()));
    }

    private void dropRowsPastLimit() {
        Batch rows = buffer.build();
        int count = Math.toIntExact(limit);
        buffer = buffer.createSibling(count);
        buffer.append(rows.gather(sorter.sort(rows), count));
        setThreshold(buffer.build().slice(count - 1, 1).selectColumns(order.getKeyColumns()));
    }

    private void setThreshold(Batch keys) {
        thresholdFilter =
                new BatchFilter(new TopNThreshold(order, keys), order.types().size());
    }

    /** The batches are limited in bytes, since their readers copy them. */
    private BatchSource sortBuffer() {
        Batch rows = buffer.build();
        return BatchSizeLimiter.limit(
                Sources.gather(rows, sorter.sort(rows), (int) Math.min(limit, rows.rowCount())), order.types());
    }

    private void spillRun() {
        runs.add(RowBuffer.spillAll(Sources.transform(sortBuffer(), this::recordKeys), order.types(), memory));
        buffer.reset();
        memory.setUsedBytes(0);
    }

    private Batch recordKeys(Batch rows) {
        SpilledKeys keys = spilledKeys;
        if (keys != null) {
            Batch threshold = keys.addRows(rows);
            if (threshold != null) {
                setThreshold(threshold);
            }
            if (keys.getSizeBytes() > memory.getAvailableBytes() / 4) {
                spilledKeys = null;
            }
        }
        return rows;
    }

    private BatchSource finishSort() {
        if (runs.isEmpty()) {
            return sortBuffer();
        }
        spilledKeys = null;
        spillRun();
        buffer = buffer.createSibling(0);
        sorter = new RowSorter(order, memory::yieldIfNeeded);
        long runBytes = MERGE_BLOCKS_PER_RUN
                * runs.stream().mapToLong(RowBuffer::getMaxBlockBytes).reduce(RowBuffer.MAX_PAGE_BYTES, Math::max);
        int mergeWidth = Math.clamp(memory.getAvailableBytes() / runBytes, 4, MAX_MERGE_WIDTH);
        memory.setUsedBytes(Math.min(memory.getAvailableBytes(), Math.min(mergeWidth, runs.size()) * runBytes));
        while (runs.size() > mergeWidth) {
            runs = Lists.partition(runs, mergeWidth).stream()
                    .map(group -> RowBuffer.spillAll(mergeRuns(group), order.types(), memory))
                    .toList();
        }
        return mergeRuns(runs);
    }

    private BatchSource mergeRuns(List<RowBuffer> group) {
        BatchSource merged = RunMerger.merge(
                order, group.stream().map(RowBuffer::readAndDelete).toList(), memory::yieldIfNeeded);
        return new LimitOperator(BatchSizeLimiter.limit(merged, order.types()), 0, limit);
    }
}
