package dev.bobbin.execution.window;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.aggregate.Aggregations;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.execution.window.RangeSummary.ColumnSummary;
import dev.bobbin.functions.WindowStates;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.plan.node.RangeSummaries;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Computes {@link RangeSummaries}, in one pass over each range and without sorting. */
public final class RangeSummarizer {
    private final RangeSummaries node;
    private final Window window;
    private final List<Type> types;
    private final RangeReader ranges;
    private final OperatorContext context;
    private final List<WindowCall> stateCalls;
    private final NavigableSet<Integer> countedColumns = new TreeSet<>();
    private final NavigableSet<Integer> offsetColumns = new TreeSet<>();
    private final NavigableSet<Integer> prefixColumns = new TreeSet<>();
    private final List<Integer> readColumns;
    private boolean countsPeerGroups;

    private RangeSummarizer(RangeSummaries node, RangeReader ranges, OperatorContext context) {
        this.node = node;
        this.ranges = ranges;
        this.context = context;
        window = node.window();
        types = window.input().getOutputTypes();
        stateCalls = WindowStates.listSummarizedCalls(window);
        window.calls().forEach(this::addStatistics);
        NavigableSet<Integer> columns = new TreeSet<>(window.getKeyColumns());
        List.of(countedColumns, offsetColumns, prefixColumns).forEach(columns::addAll);
        stateCalls.forEach(call -> columns.addAll(call.arguments()));
        readColumns = List.copyOf(columns);
    }

    public static BatchSource open(RangeSummaries node, RangeReader ranges, OperatorContext context) {
        RangeSummarizer summarizer = new RangeSummarizer(node, ranges, context);
        int firstRange = ranges.slice().partitionStart();
        return Sources.concatenate(
                ranges.slice().partitionEnd() - firstRange, index -> summarizer.summarizeRange(firstRange + index));
    }

    /** Selects the statistics that {@link RangeContext} reads for {@code call}. */
    private void addStatistics(WindowCall call) {
        countsPeerGroups |= call.name().equals("dense_rank");
        if (call.getKind() == WindowCall.Kind.NEIGHBOR || call.getKind() == WindowCall.Kind.FRAME_VALUE) {
            if (call.modifiers().ignoreNulls()) {
                countedColumns.add(call.arguments().getFirst());
            }
            call.arguments().stream().skip(1).limit(1).forEach(offsetColumns::add);
        }
        List<Integer> boundColumns = call.usesFrame() ? call.frame().getBoundColumns() : List.of();
        if (boundColumns.isEmpty()) {
            return;
        }
        if (call.frame().unit() == WindowFrame.Unit.RANGE) {
            prefixColumns.addAll(boundColumns);
            prefixColumns.add(window.orderKeys().getFirst().column());
        } else {
            offsetColumns.addAll(boundColumns);
            countsPeerGroups |= call.frame().unit() == WindowFrame.Unit.GROUPS;
        }
    }

    private BatchSource summarizeRange(int range) {
        List<ColumnSummary> columns = new ArrayList<>(Collections.nCopies(types.size(), ColumnSummary.EMPTY));
        List<Accumulator> states = stateCalls.stream()
                .map(call -> FrameAggregator.createAccumulator(FrameAggregator.getFunction(call, types), 1))
                .toList();
        List<Value> keys = new ArrayList<>();
        long[] rowCount = {0};
        Sources.drain(ranges.openRange(range, readColumns), batch -> {
            if (rowCount[0] == 0) {
                window.getKeyColumns()
                        .forEach(column -> keys.add(getColumn(batch, column).getValue(0)));
            }
            rowCount[0] += batch.rowCount();
            readColumns.forEach(
                    column -> columns.set(column, columns.get(column).merge(summarizeColumn(batch, column))));
            addToStates(batch, states);
        });
        if (rowCount[0] == 0) {
            return Sources.empty();
        }
        List<Value> row = new ArrayList<>();
        row.add(new RangeSummary(range, rowCount[0], countsPeerGroups ? countPeerGroups(range) : 0, columns).encode());
        row.addAll(keys);
        states.forEach(state -> row.add(state.getStates(0, 1).getValue(0)));
        BatchBuilder summary = new BatchBuilder(node.getOutputTypes(), 1);
        summary.appendValues(row);
        return Sources.of(List.of(summary.build()));
    }

    private Vector getColumn(Batch batch, int inputColumn) {
        return batch.getColumn(readColumns.indexOf(inputColumn));
    }

    private void addToStates(Batch batch, List<Accumulator> states) {
        for (int i = 0; i < states.size(); i++) {
            int[] arguments = stateCalls.get(i).arguments().stream()
                    .mapToInt(readColumns::indexOf)
                    .toArray();
            states.get(i).addToGroup(0, batch.selectColumns(arguments));
        }
    }

    private ColumnSummary summarizeColumn(Batch batch, int column) {
        Vector values = getColumn(batch, column);
        return new ColumnSummary(
                countedColumns.contains(column)
                        ? IntStream.range(0, values.size())
                                .filter(row -> !values.isNull(row))
                                .count()
                        : 0,
                offsetColumns.contains(column) ? LongRange.of((LongVector) values.flatten()) : LongRange.EMPTY,
                prefixColumns.contains(column) ? getPrefixRange(values) : LongRange.EMPTY);
    }

    private LongRange getPrefixRange(Vector values) {
        SortKey key = window.orderKeys().getFirst();
        long[] prefixes = new long[values.size()];
        new RowOrder(List.of(types.get(key.column())), List.of(new SortKey(0, key.ascending(), key.nullsFirst())))
                .encodePrefixes(new Batch(values.size(), values), prefixes);
        return LongRange.of(new LongVector(prefixes.length, prefixes, null));
    }

    private long countPeerGroups(int range) {
        List<Integer> columns = window.orderKeys().stream().map(SortKey::column).toList();
        long[] count = {0};
        Sources.drain(
                Aggregations.openDistinct(
                        columns.stream().map(types::get).toList(), ranges.openRange(range, columns), context),
                batch -> count[0] += batch.rowCount());
        return count[0];
    }
}
