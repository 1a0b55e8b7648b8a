package dev.bobbin.execution.aggregate;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.buffer.HashPartitions;
import dev.bobbin.execution.buffer.RowBuffer;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.node.AggregateCall;
import dev.bobbin.plan.node.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregation with calls whose states cannot be merged, or with more distinct values in a group than fit in memory. It buffers its input, partitions that by
 * key until a partition is small or mostly one key, and reads each partition once more for each such call.
 */
final class BufferedAggregation {
    private static final int MAX_CACHED_ROW_COUNT = 1 << 17;

    private final AggregationSpec spec;
    private final OperatorContext memory;

    private BufferedAggregation(AggregationSpec spec, OperatorContext memory) {
        this.spec = spec;
        this.memory = memory;
    }

    /** Consumes {@code input} and returns the results. */
    static BatchSource aggregate(AggregationSpec spec, BatchSource input, OperatorContext memory) {
        UnaryOperator<BatchSource> function = new BufferedAggregation(spec, memory)::bufferAndAggregate;
        return spec.keyColumns().length == 0
                ? function.apply(input)
                : HashPartitions.divide(
                        input, spec.inputTypes(), spec.keyColumns(), MAX_CACHED_ROW_COUNT, memory, function);
    }

    private BatchSource bufferAndAggregate(BatchSource input) {
        OperatorContext bufferMemory = memory.createMemoryHolder();
        RowBuffer rows = new RowBuffer(spec.inputTypes(), memory);
        Sources.drain(input, batch -> {
            rows.append(batch);
            bufferMemory.setUsedBytes(rows.getMemoryBytes());
            if (bufferMemory.isOverLimit()) {
                rows.spill();
            }
        });
        bufferMemory.setUsedBytes(rows.getMemoryBytes());
        BatchSource results = aggregatePartition(rows);
        rows.delete();
        bufferMemory.finish();
        return results;
    }

    private BatchSource aggregatePartition(RowBuffer rows) {
        GroupedStates states = new GroupedStates(spec, memory);
        Sources.drain(rows.read(), batch -> {
            states.add(batch);
            checkMemory(states, rows);
        });
        for (int i = 0; i < spec.calls().size(); i++) {
            if (spec.needsPreprocessing(spec.calls().get(i))) {
                addPreprocessedRows(i, rows, states);
            }
        }
        return states.read(true);
    }

    private void addPreprocessedRows(int callIndex, RowBuffer rows, GroupedStates states) {
        AggregateCall call = spec.calls().get(callIndex);
        // The preprocessed rows are the arguments, the sort keys that are not arguments, and the group ID.
        List<Integer> columns = new ArrayList<>(call.arguments());
        call.orderBy().stream()
                .map(SortKey::column)
                .filter(column -> !call.arguments().contains(column))
                .forEach(columns::add);
        Stream<Type> columnTypes = spec.merging()
                ? call.argumentTypes().stream()
                : columns.stream().map(spec.inputTypes()::get);
        List<Type> types =
                Stream.concat(columnTypes, Stream.of(SimpleType.BIGINT)).toList();
        CallInput callInput = new CallInput(columns, call.filterColumn());
        BatchSource source = Sources.flatMap(rows.read(), batch -> {
            Batch arguments = callInput.load(batch, states.getOrAddGroups(batch));
            return spec.merging()
                    ? DistinctAccumulator.readValues(callInput.getGroupIds(), arguments.getColumn(0))
                    : Sources.split(OrderedInput.appendGroupIds(arguments, callInput.getGroupIds()));
        });
        int[] argumentColumns = IntStream.range(0, call.arguments().size()).toArray();
        List<SortKey> keys = call.orderBy().stream()
                .map(key -> new SortKey(columns.indexOf(key.column()), key.ascending(), key.nullsFirst()))
                .toList();
        OrderedInput.accumulate(source, new RowOrder(types, keys), call.distinct(), memory, (groupIds, batch) -> {
            states.getAccumulator(callIndex).add(groupIds, batch.selectColumns(argumentColumns));
            checkMemory(states, rows);
        });
    }

    private void checkMemory(GroupedStates states, RowBuffer rows) {
        memory.yieldIfNeeded();
        states.updateMemory();
        // The states of a partition that fits in memory are bounded by its size.
        if (rows.isSpilled()) {
            states.checkFitsInMorsel();
        }
    }
}
