package dev.bobbin.planner.adaptive;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.WindowStates;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.RangeSummaries;
import dev.bobbin.plan.node.RangeWindow;
import dev.bobbin.plan.node.SharedRead;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Values;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides large window partitions among morsels, in three steps: their saved rows are partitioned into ranges by the
 * quantiles of a sample, each range is summarized, and each morsel evaluates some ranges with all summaries.
 */
record RangeWindowDistributor(Distributor distributor, StepBuilder step) {
    private static final int RANGES_PER_HASH_PARTITION = 4;

    /** A rank filter leaves few rows, and a morsel waits for the spool even for an empty range. */
    private static final int RANK_LIMITED_RANGE_COUNT = 4;

    /** A morsel waits for the spool once for each range, so ranges get more morsels than their rows alone would. */
    private static final double RANGE_WORK_PER_ROW = 2;

    /** The table sample is too small to balance the ranges of more threads. */
    private static final int MAX_TABLE_SAMPLE_WIDTH = 128;

    private static final int RANGES_PER_THREAD = 8;
    /** Once a stage has ranges, each partition with this many threads' shares of the rows gets some. */
    private static final double MIN_DIVIDED_SHARE_COUNT = 0.5;

    /** If a row limit keeps less of the rows, they are saved, so that the operators above get all threads again. */
    private static final double MIN_EVALUATED_FRACTION = 0.25;

    /** Bounds the size of the plan, which has a read for each span of hot partitions and for each gap between two. */
    private static final int MAX_HOT_SPAN_COUNT = 16;

    /** The partitions {@code [start, end)} of a stage. */
    private record Span(int start, int end) {}

    static boolean supports(Window window) {
        return WindowStates.listSummarizedCalls(window).stream().allMatch(WindowStates::canMergeInAnyOrder);
    }

    /** Divides a window without partition keys. {@code rows} is the pipeline of the sampled stage {@code read}. */
    Deferred divideAll(Window window, ExchangeRead read, Pipeline rows) {
        return new Deferred(divideIntoRanges(
                        window.withoutHotPartitions(),
                        rows,
                        step.shareSample(read),
                        null,
                        getRangeCount(window, rows.estimate()),
                        0)
                .getFirst());
    }

    /** Returns a union of the window over the divided {@code hotPartitions}, and over the other partitions. */
    Deferred dividePartitions(Window window, ExchangeRead read, StageOutput.Hash hash, List<Integer> hotPartitions) {
        List<PlanNode> hotReads = new ArrayList<>();
        List<PlanNode> otherReads = new ArrayList<>();
        int partitionCount = step.getSizes().getPartitionCount(read.stageId());
        int selectedCount = 0;
        int end = 0;
        for (Span span : coverPartitions(hotPartitions)) {
            if (end < span.start()) {
                otherReads.add(step.selectPartitions(read, end, span.start(), false));
            }
            hotReads.add(step.selectPartitions(read, span.start(), span.end(), true));
            selectedCount += span.end() - span.start();
            end = span.end();
        }
        if (end < partitionCount) {
            otherReads.add(step.selectPartitions(read, end, partitionCount, false));
        }
        Pipeline rows = (Pipeline) distributor.distribute(new Union(hotReads), List.of());
        int rangeCount = getRangeCount(window, rows.estimate());
        List<PlanNode> windows = new ArrayList<>(divideIntoRanges(
                window.withoutHotPartitions(),
                rows,
                step.shareSample(read),
                new StageOutput.HashSelection(hash, hotPartitions),
                rangeCount,
                Math.max(selectedCount, Math.ceilDiv(rangeCount, RANGES_PER_HASH_PARTITION))));
        if (!otherReads.isEmpty()) {
            windows.add(window.withInput(new Union(otherReads)));
        }
        return new Deferred(new Union(windows), Partitioning.of(window.partitionKeys(), false, false));
    }

    /** Returns at most {@link #MAX_HOT_SPAN_COUNT} spans that have the ascending {@code partitions}, and the fewest others. */
    private static List<Span> coverPartitions(List<Integer> partitions) {
        int[] firstIndexes = IntStream.range(1, partitions.size())
                .filter(index -> partitions.get(index) > partitions.get(index - 1) + 1)
                .boxed()
                .sorted(Comparator.comparingInt(index -> partitions.get(index - 1) - partitions.get(index)))
                .limit(MAX_HOT_SPAN_COUNT - 1)
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
        List<Span> spans = new ArrayList<>();
        int start = partitions.getFirst();
        for (int index : firstIndexes) {
            spans.add(new Span(start, partitions.get(index - 1) + 1));
            start = partitions.get(index);
        }
        spans.add(new Span(start, partitions.getLast() + 1));
        return spans;
    }

    /**
     * Saves {@code rows} with ranges for the hot partitions that the table sample shows, which spares a stage. Returns a union
     * like {@link #dividePartitions}, or nothing if no such partition is worth dividing.
     */
    Optional<Deferred> divideByTableSample(Window window, Pipeline rows) {
        CostModel costs = step.getCosts();
        int width = costs.limits().width();
        if (width > MAX_TABLE_SAMPLE_WIDTH
                || window.hotPartitions().stream()
                        .noneMatch(hot -> costs.isHotPartition(
                                hot.fraction(),
                                hot.rowCount() / hot.fraction(),
                                CostModel.MAX_SAVED_PARTITION_SHARES))) {
            return Optional.empty();
        }
        List<Type> types = rows.root().getOutputTypes();
        List<List<Expression>> bounds = window.hotPartitions().stream()
                .filter(hot -> hot.fraction() * width > MIN_DIVIDED_SHARE_COUNT)
                .flatMap(hot ->
                        selectEvenly(hot.quantiles(), (int) Math.ceil(hot.fraction() * width * RANGES_PER_THREAD)))
                .map(quantile -> toInputRow(quantile, window.getKeyColumns(), types))
                .toList();
        int sampleId = step.share((Pipeline) distributor.distribute(new Values(types, bounds), List.of()));
        List<PlanNode> windows = divideIntoRanges(
                window,
                rows,
                sampleId,
                null,
                bounds.size(),
                1 << step.getPartitionCounts().getPartitionBits(rows.estimate()));
        return Optional.of(new Deferred(new Union(windows), Partitioning.of(window.partitionKeys(), false, false)));
    }

    private static Stream<List<Value>> selectEvenly(List<List<Value>> quantiles, int maxCount) {
        int count = Math.min(maxCount, quantiles.size());
        return IntStream.range(0, count).mapToObj(index -> quantiles.get(index * quantiles.size() / count));
    }

    private static List<Expression> toInputRow(List<Value> keys, List<Integer> keyColumns, List<Type> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(column -> new Expression.Literal(
                        types.get(column),
                        keyColumns.contains(column) ? keys.get(keyColumns.indexOf(column)) : Value.NULL))
                .toList();
    }

    private int getRangeCount(Window window, Estimate rows) {
        return WindowDistributor.hasSmallRankLimit(window)
                ? RANK_LIMITED_RANGE_COUNT
                : step.getPartitionCounts().getWindowRangeCount(rows);
    }

    /** Returns the window over the frequent keys of {@code rows}, and the window over the others if it has keys. */
    private List<PlanNode> divideIntoRanges(
            Window window,
            Pipeline rows,
            int sampleId,
            StageOutput.@Nullable HashSelection sampleSelection,
            int rangeCount,
            int hashPartitionCount) {
        StageOutput.WindowRanges output = new StageOutput.WindowRanges(
                window.partitionKeys(),
                window.orderKeys(),
                rangeCount,
                hashPartitionCount,
                sampleId,
                window.calls().stream().allMatch(RangeWindowDistributor::canSplitPeerGroups),
                sampleSelection);
        // A rank filter stops filtering among many small partitions, so it may have kept the rows of the hot ones.
        ExchangeRead saved = step.addStage(WindowDistributor.filterByRank(window, rows), output);
        Window overRanges = window.withoutHotPartitions().withInput(step.selectPartitions(saved, 0, rangeCount, false));
        RangeWindow divided = new RangeWindow(overRanges, new RangeSummaries(overRanges, getStateTypes(window)));
        if (hashPartitionCount == 0) {
            return List.of(divided);
        }
        ExchangeRead otherRows = step.selectPartitions(saved, rangeCount, output.getPartitionCount(), false);
        return List.of(divided, window.withInput(otherRows));
    }

    /** Returns whether counts and states describe the part of a peer group that is in other ranges. */
    private static boolean canSplitPeerGroups(WindowCall call) {
        return !call.dependsOnPeers()
                || call.getKind() == WindowCall.Kind.RANK
                || (WindowStates.isSummarized(call)
                        && call.frame().getBoundColumns().isEmpty());
    }

    private static List<Type> getStateTypes(Window window) {
        List<Type> types = window.input().getOutputTypes();
        return WindowStates.listSummarizedCalls(window).stream()
                .map(call -> FunctionRegistry.getAggregate(
                                call.name(),
                                call.arguments().stream().map(types::get).toList())
                        .getIntermediateType())
                .toList();
    }

    Distribution distribute(RangeWindow node) {
        if (node.summaries() instanceof RangeSummaries summaries) {
            Pipeline ranges = readRanges(node);
            Estimate rows = ranges.estimate();
            double rangeCount = step.getPartitionCounts().getWindowRangeCount(rows);
            Estimate estimate = Estimate.ofRows(rangeCount, rows.rowSize().applyNode(summaries))
                    .withWork(rows.work());
            Pipeline summarized =
                    new Pipeline(summaries.withInput(ranges.root()), ranges.source(), Partitioning.NONE, estimate);
            return new Deferred(new RangeWindow(node.window(), step.addGatheredStage(summarized)));
        }
        Pipeline ranges = readRanges(node);
        SharedRead summaries = new SharedRead(
                step.share((Pipeline) distributor.distribute(node.summaries(), List.of())),
                node.summaries().getOutputTypes());
        Estimate output = WindowDistributor.estimateOutput(node.window(), ranges.estimate());
        Pipeline evaluated = new Pipeline(
                node.withInputs(List.of(ranges.root(), summaries)), ranges.source(), Partitioning.NONE, output);
        boolean usesFewMorsels =
                output.rowCount() < MIN_EVALUATED_FRACTION * ranges.estimate().rowCount();
        return usesFewMorsels && !step.getCosts().fitsOneMorsel(output.withWork(output.rowCount()))
                ? new Deferred(step.addStage(evaluated, new StageOutput.Single()))
                : evaluated;
    }

    private Pipeline readRanges(RangeWindow node) {
        Pipeline ranges = (Pipeline) distributor.distribute(node.window().input(), List.of());
        return ranges.withRoot(
                ranges.root(), ranges.estimate().withWork(ranges.estimate().work() * RANGE_WORK_PER_ROW));
    }
}
