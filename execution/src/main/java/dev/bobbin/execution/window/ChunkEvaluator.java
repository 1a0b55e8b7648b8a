package dev.bobbin.execution.window;

import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowModifiers;
import java.util.List;

/** Evaluates the calls of a window over one chunk. */
record ChunkEvaluator(Window node, Chunk chunk, Carry carry, OperatorContext memory) {
    /** Returns the rows {@code [firstRow, endRow)} with the results of the calls, and then frees the chunk. */
    BatchSource evaluateRows(int firstRow, int endRow) {
        List<WindowFunction> functions =
                node.calls().stream().map(this::createFunction).toList();
        WindowBatch[] current = {WindowBatch.BEFORE_FIRST};
        while (current[0].getEndRow() < firstRow) {
            current[0] = current[0].readNext(chunk, firstRow);
        }
        return Sources.generate(
                () -> {
                    memory.yieldIfNeeded();
                    if (current[0].getEndRow() == endRow) {
                        return null;
                    }
                    WindowBatch batch = current[0].readNext(chunk, endRow);
                    current[0] = batch;
                    return batch.rows()
                            .appendColumns(functions.stream()
                                    .map(function -> function.evaluate(batch))
                                    .toArray(Vector[]::new));
                },
                chunk.rows()::close);
    }

    private WindowFunction createFunction(WindowCall call) {
        FrameFinder frames = new FrameFinder(
                call.frame(), carry.gaps().getOrDefault(call.frame(), Carry.Gaps.NONE), node.orderKeys(), chunk);
        return switch (call.getKind()) {
            case POSITION, RANK -> new RankingFunctions(carry).create(call, chunk);
            case NEIGHBOR, FRAME_VALUE -> createValueFunction(call.name(), new ValueFunctions(call, chunk), frames);
            case AGGREGATE -> {
                Value result = carry.results().get(call);
                if (result != null) {
                    yield batch -> ConstantVector.of(
                            call.resultType(), result, batch.rows().rowCount());
                }
                if (call.name().equals("count") && call.modifiers().equals(WindowModifiers.DISTINCT)) {
                    SlidingDistinctCounter counter =
                            new SlidingDistinctCounter(call.arguments().getFirst(), chunk, memory);
                    yield batch -> counter.countDistinct(frames.findFrames(batch));
                }
                FrameAggregator aggregator = createAggregator(call);
                yield batch -> aggregator.aggregate(frames.findFrames(batch));
            }
        };
    }

    private FrameAggregator createAggregator(WindowCall call) {
        if (!call.modifiers().isMergeable()) {
            return call.modifiers().orderBy().isEmpty() && isRunning(call.frame())
                    ? new RunningAggregator(call, chunk, null, memory)
                    : new OrderedFrameAggregator(call, chunk, memory);
        }
        Vector carriedState = carry.states().get(call);
        FrameAggregator summing = PrefixSumAggregator.tryCreate(
                call,
                chunk,
                carriedState,
                memory,
                memory.getAvailableBytes() / node.calls().size());
        if (summing != null) {
            return summing;
        }
        return call.frame().hasUnboundedStart()
                ? new RunningAggregator(call, chunk, carriedState, memory)
                : new SlidingAggregator(call, chunk, carriedState, memory);
    }

    /** Returns whether the frames of a partition have one start and several ends. */
    private boolean isRunning(WindowFrame frame) {
        return frame.hasUnboundedStart()
                && !frame.hasUnboundedEnd()
                && (frame.unit() == WindowFrame.Unit.ROWS || !node.orderKeys().isEmpty());
    }

    private static WindowFunction createValueFunction(String name, ValueFunctions values, FrameFinder frames) {
        return switch (name) {
            case "first_value" -> batch -> values.computeFirstValues(frames.findFrames(batch));
            case "last_value" -> batch -> values.computeLastValues(frames.findFrames(batch));
            case "nth_value" -> batch -> values.computeNthValues(batch, frames.findFrames(batch));
            default -> batch -> values.computeNeighbors(batch, name.equals("lead"));
        };
    }
}
