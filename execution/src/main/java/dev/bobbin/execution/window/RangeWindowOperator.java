package dev.bobbin.execution.window;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.sort.ExternalSorter;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.node.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Evaluates a window for some ranges of partitions that several morsels share. The ranges that a {@link RangeContext}
 * loads are sorted one by one and form a chunk, on which the ordinary window functions run with a {@link Carry}.
 */
public final class RangeWindowOperator {
    private RangeWindowOperator() {}

    /** {@code summaries} has the output of {@code RangeSummaries} for all ranges of the stage. */
    public static BatchSource open(Window node, RangeReader ranges, Batch summaries, OperatorContext context) {
        OperatorContext sortMemory = context.createMemoryHolder();
        OperatorContext chunkMemory = context.createMemoryHolder();
        RowOrder order = new RowOrder(node.input().getOutputTypes(), node.orderKeys());
        List<Integer> columns = IntStream.range(0, order.types().size()).boxed().toList();
        ExternalSorter sorter = new ExternalSorter(order, Long.MAX_VALUE, sortMemory);
        List<RangeContext> runs = DividedPartition.listAll(node, summaries).stream()
                .flatMap(partition -> listRuns(node, partition, ranges).stream())
                .toList();
        BatchSource evaluated = Sources.concatenate(runs.size(), runIndex -> {
            RangeContext run = runs.get(runIndex);
            int[] loadedRanges = run.getLoadedRanges();
            try (BatchSource sorted = Sources.concatenate(
                    loadedRanges.length, index -> sorter.sortAll(ranges.openRange(loadedRanges[index], columns)))) {
                Chunk chunk = Objects.requireNonNull(
                        new ChunkReader(node, order.types(), List.of(), sorted, chunkMemory).readChunk());
                int firstRow = Math.toIntExact(run.getFirstEvaluatedRow());
                return new ChunkEvaluator(node, chunk, run.computeCarry(), chunkMemory)
                        .evaluateRows(firstRow, Math.toIntExact(firstRow + run.getEvaluatedRowCount()));
            }
        });
        return Sources.runAfter(WindowOperator.applyRankLimit(node, evaluated), () -> {
            sortMemory.finish();
            chunkMemory.finish();
        });
    }

    /** Divides the morsel's ranges of {@code partition} into runs whose ranges all tie, or split no peer group. */
    private static List<RangeContext> listRuns(Window node, DividedPartition partition, RangeReader ranges) {
        int[] indexes = IntStream.range(0, countNeededRanges(node, partition))
                .filter(index -> ranges.isOwnRange(partition.getSummary(index).range()))
                .toArray();
        List<RangeContext> runs = new ArrayList<>();
        for (int first = 0, next = 1; first < indexes.length; next++) {
            if (next == indexes.length || endsRun(partition, indexes[next - 1])) {
                runs.add(new RangeContext(node, partition, indexes[first], indexes[next - 1] + 1));
                first = next;
            }
        }
        return runs;
    }

    /** Returns the number of ranges before the first one whose rows all exceed the rank limit. */
    private static int countNeededRanges(Window node, DividedPartition partition) {
        Long limit = node.rankLimit();
        if (limit == null) {
            return partition.getRangeCount();
        }
        String name = node.calls().getFirst().name();
        int count = 0;
        for (long lastRank = 0; count < partition.getRangeCount(); count++) {
            boolean continuesPeers = count > 0 && !name.equals("row_number") && partition.areTied(count - 1, count);
            if (lastRank >= limit && !continuesPeers) {
                break;
            }
            RangeSummary summary = partition.getSummary(count);
            if (!name.equals("dense_rank")) {
                lastRank += summary.rowCount();
            } else if (!continuesPeers) {
                lastRank += summary.peerGroupCount();
            }
        }
        return count;
    }

    private static boolean endsRun(DividedPartition partition, int index) {
        return !partition.areTied(index, index + 1)
                && (partition.splitsPeerGroup(index) || partition.splitsPeerGroup(index + 1));
    }
}
