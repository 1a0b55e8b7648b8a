package dev.bobbin.execution.window;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.core.vector.VectorGatherer;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.plan.node.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates an aggregate function over frames. Consecutive rows with equal frames share one result. */
abstract sealed class FrameAggregator
        permits OrderedFrameAggregator, PrefixSumAggregator, RunningAggregator, SlidingAggregator {
    final WindowCall call;
    final Chunk chunk;
    final OperatorContext memory;
    final AggregateFunction function;
    final RangeFeeder feeder;
    /** The one state of the rows that are in every frame but not in the chunk. */
    final @Nullable Vector carriedState;

    private final VectorGatherer[] argumentGatherers;

    FrameAggregator(WindowCall call, Chunk chunk, @Nullable Vector carriedState, OperatorContext memory) {
        this.carriedState = carriedState;
        this.call = call;
        this.chunk = chunk;
        this.memory = memory;
        function = getFunction(call, chunk.rows().getTypes());
        feeder = new RangeFeeder(memory::yieldIfNeeded);
        argumentGatherers = Stream.generate(VectorGatherer::new)
                .limit(call.arguments().size())
                .toArray(VectorGatherer[]::new);
    }

    final Vector aggregate(RowRanges frames) {
        int rowCount = frames.starts().length;
        int[] starts = new int[rowCount];
        int[] ends = new int[rowCount];
        int[] frameIndexes = new int[rowCount];
        int frameCount = 0;
        for (int i = 0, previousStart = -1, previousEnd = -1; i < rowCount; i++) {
            int start = frames.starts()[i];
            int end = frames.ends()[i];
            int difference = (start ^ previousStart) | (end ^ previousEnd);
            frameCount += (difference | -difference) >>> 31;
            starts[frameCount - 1] = start;
            ends[frameCount - 1] = end;
            frameIndexes[i] = frameCount - 1;
            previousStart = start;
            previousEnd = end;
        }
        Vector results = aggregateDistinctFrames(starts, ends, frameCount);
        return frameCount == rowCount ? results : results.gather(frameIndexes, rowCount);
    }

    abstract Vector aggregateDistinctFrames(int[] starts, int[] ends, int frameCount);

    static AggregateFunction getFunction(WindowCall call, List<Type> inputTypes) {
        return FunctionRegistry.getAggregate(
                call.name(),
                call.getFunctionArguments().stream().map(inputTypes::get).toList());
    }

    /** Returns groups that each start from the carried state. */
    final Accumulator createFrameAccumulator(int groupCount) {
        Accumulator accumulator = createAccumulator(function, groupCount);
        if (carriedState != null) {
            accumulator.merge(
                    Buffers.fillSequence(new int[groupCount], 0, groupCount),
                    carriedState.gather(new int[groupCount], groupCount));
        }
        return accumulator;
    }

    static Accumulator createAccumulator(AggregateFunction function, int groupCount) {
        Accumulator accumulator = function.createAccumulator();
        accumulator.ensureGroupCount(groupCount);
        return accumulator;
    }

    /** Adds the ranges of chunk rows that {@code producer} gives to {@link #feeder}. */
    final void addRows(Accumulator accumulator, Runnable producer) {
        feeder.feed(
                (groupIds, rows, count) -> {
                    accumulator.add(groupIds, gatherArguments(rows, count));
                    checkMemory(accumulator);
                },
                producer);
    }

    final void checkMemory(Accumulator accumulator) {
        memory.checkFitsInMorsel("The state of a window aggregate", accumulator.getSizeBytes());
    }

    /** Returns the call's arguments in the chunk rows {@code rows[0..count)}, valid until the next call. */
    final Batch gatherArguments(int[] rows, int count) {
        Vector[] arguments = new Vector[argumentGatherers.length];
        Arrays.setAll(arguments, i -> chunk.rows().gather(call.arguments().get(i), rows, count, argumentGatherers[i]));
        return new Batch(count, arguments);
    }

    final void checkResultMemory(VectorBuilder results) {
        memory.checkFitsInMorsel("One batch of window aggregate results", results.getLogicalSizeBytes());
    }
}
