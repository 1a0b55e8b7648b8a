package dev.bobbin.execution.window;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.execution.operator.BatchFilter;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.sort.WindowOrder;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.functions.expression.RowSelector;
import dev.bobbin.plan.node.Window;
import java.util.List;
import java.util.function.Function;

/** Sorts by the partition and order keys, and evaluates the calls over chunks of whole partitions. */
public final class WindowOperator {

    private final Window node;
    private final OperatorContext context;
    private final PartitionSorter sorter;

    public WindowOperator(Window node, OperatorContext context) {
        this.node = node;
        this.context = context;
        sorter = new PartitionSorter(node, context);
    }

    /** A further call, after the result is closed, reuses the sorter's memory. */
    public BatchSource open(BatchSource input) {
        OperatorContext memory = context.createMemoryHolder();
        if (WindowOrder.find(node.input())
                .filter(order -> order.satisfies(node))
                .isPresent()) {
            return evaluate(node, node.input().getOutputTypes(), node.partitionKeys(), input, memory);
        }
        BatchSource sorted =
                sorter.sort(prefilter(node, input, context, share -> new RankPrefilter(node, Long.MAX_VALUE, share)));
        return evaluate(node, sorter.getSortedTypes(), sorter.getGroupingColumns(), sorted, memory);
    }

    private static BatchSource evaluate(
            Window node,
            List<Type> sortedTypes,
            List<Integer> partitionColumns,
            BatchSource sorted,
            OperatorContext memory) {
        ChunkReader chunks = new ChunkReader(node, sortedTypes, partitionColumns, sorted, memory);
        BatchSource evaluated = Sources.concatenateAll(() -> {
            Chunk chunk = chunks.readChunk();
            return chunk == null
                    ? null
                    : new ChunkEvaluator(node, chunk, Carry.NONE, memory).evaluateRows(0, chunk.getRowCount());
        });
        return Sources.runAfter(applyRankLimit(node, evaluated), () -> {
            memory.finish();
            sorted.close();
        });
    }

    /** Applies the selector that {@code selectorFactory} creates, if a {@link RankPrefilter} supports {@code node}. */
    static BatchSource prefilter(
            Window node,
            BatchSource input,
            OperatorContext context,
            Function<OperatorContext, RowSelector> selectorFactory) {
        if (!RankPrefilter.supports(node)) {
            return input;
        }
        OperatorContext memory = context.createMemoryHolder();
        BatchFilter filter = new BatchFilter(
                selectorFactory.apply(memory), node.input().getOutputTypes().size());
        return Sources.runAfter(Sources.transform(input, filter), memory::finish);
    }

    static BatchSource applyRankLimit(Window node, BatchSource evaluated) {
        Long limit = node.rankLimit();
        if (limit == null) {
            return evaluated;
        }
        int columnCount = node.getOutputTypes().size();
        RowSelector selector = (batch, selectedRows) -> {
            long[] ranks = ((LongVector) batch.getColumn(columnCount - 1)).values();
            int count = 0;
            for (int row = 0; row < batch.rowCount(); row++) {
                selectedRows[count] = row;
                count += ranks[row] <= limit ? 1 : 0;
            }
            return count;
        };
        return Sources.transform(evaluated, new BatchFilter(selector, columnCount));
    }
}
