package dev.bobbin.execution.window;

import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.window.RangeSummary.ColumnSummary;
import dev.bobbin.functions.WindowStates;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowFrame;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Chooses the ranges of a partition that are loaded to evaluate the ranges {@code [start, end)}, and reduces the others
 * to a {@link Carry}. Every frame bound with an offset lies in a loaded range, and every row that a value function returns or
 * an aggregate without states reads is loaded. Either the evaluated ranges all tie, or none splits a peer group.
 */
final class RangeContext {
    private static final int BACKWARD = -1;
    private static final int FORWARD = 1;

    private final Window window;
    private final DividedPartition partition;
    private final int start;
    private final int end;
    private final BitSet loaded = new BitSet();

    RangeContext(Window window, DividedPartition partition, int start, int end) {
        this.window = window;
        this.partition = partition;
        this.start = start;
        this.end = end;
        loaded.set(start, end);
        window.calls().forEach(this::loadFor);
    }

    /** Returns the stage partitions to load, in order. */
    int[] getLoadedRanges() {
        return loaded.stream().map(index -> partition.getSummary(index).range()).toArray();
    }

    /** Returns the position of the first evaluated row among the loaded rows. */
    long getFirstEvaluatedRow() {
        return countRows(index -> loaded.get(index) && index < start);
    }

    long getEvaluatedRowCount() {
        return countRows(index -> index >= start && index < end);
    }

    private void loadFor(WindowCall call) {
        if (call.getKind() == WindowCall.Kind.NEIGHBOR) {
            loadOutwards(call.name().equals("lag") ? BACKWARD : FORWARD, getOrdinal(call), getValueCounter(call));
        } else if (call.usesFrame()) {
            WindowFrame frame = call.frame();
            boolean isValue = call.getKind() == WindowCall.Kind.FRAME_VALUE;
            for (WindowFrame.Bound bound : List.of(frame.start(), frame.end())) {
                if (bound.column() != null) {
                    loadBound(locateBound(frame.unit(), bound), !isValue && !WindowStates.isSummarized(call));
                }
            }
            if (isValue) {
                loadFrameValue(call);
            }
        }
    }

    /** Loads the ranges that a bound may lie in. With {@code needsAllRows}, it also loads those between them and the evaluated ones. */
    private void loadBound(int[] sides, boolean needsAllRows) {
        selectRanges(index -> sides[index] == 0 || (needsAllRows && isBetween(sides, index)))
                .forEach(loaded::set);
    }

    private boolean isBetween(int[] sides, int index) {
        return index < start ? sides[index] == FORWARD : index >= end && sides[index] == BACKWARD;
    }

    /**
     * Returns for each range {@link #BACKWARD} if it precedes {@code bound} for all evaluated rows, {@link #FORWARD} if it
     * follows, and otherwise 0.
     */
    private int[] locateBound(WindowFrame.Unit unit, WindowFrame.Bound bound) {
        int[] sides = new int[partition.getRangeCount()];
        Integer column = bound.column();
        if (column == null) {
            Arrays.setAll(sides, index -> switch (bound.type()) {
                case UNBOUNDED_PRECEDING -> FORWARD;
                case UNBOUNDED_FOLLOWING -> BACKWARD;
                default -> compareRanges(new LongRange(index, index), new LongRange(start, end - 1));
            });
        } else if (unit == WindowFrame.Unit.RANGE) {
            int keyColumn = window.orderKeys().getFirst().column();
            LongRange values = summarizeEvaluated(column).prefixes();
            // A null has an extreme prefix, and its bound is at the row's peers.
            LongRange bounds = values.minimum() == Long.MIN_VALUE || values.maximum() == Long.MAX_VALUE
                    ? values.span(summarizeEvaluated(keyColumn).prefixes())
                    : values;
            Arrays.setAll(
                    sides,
                    index -> compareRanges(
                            partition.getSummary(index).columns().get(keyColumn).prefixes(), bounds));
        } else {
            long[] positions = new long[sides.length + 1];
            for (int index = 0; index < sides.length; index++) {
                positions[index + 1] = positions[index] + countUnits(unit, index);
            }
            // The evaluation rejects null and negative offsets.
            LongRange offsets = summarizeEvaluated(column).offsets();
            long farthest = Math.clamp(offsets.maximum(), 0, positions[sides.length]);
            long nearest = Math.clamp(offsets.minimum(), 0, farthest);
            LongRange bounds = bound.type() == WindowFrame.BoundType.PRECEDING
                    ? new LongRange(positions[start] - farthest, positions[end] - 1 - nearest)
                    : new LongRange(positions[start] + nearest, positions[end] - 1 + farthest);
            Arrays.setAll(
                    sides, index -> compareRanges(new LongRange(positions[index], positions[index + 1] - 1), bounds));
        }
        return sides;
    }

    private static int compareRanges(LongRange left, LongRange right) {
        if (left.maximum() < right.minimum()) {
            return BACKWARD;
        }
        return left.minimum() > right.maximum() ? FORWARD : 0;
    }

    private long countUnits(WindowFrame.Unit unit, int index) {
        RangeSummary summary = partition.getSummary(index);
        return unit == WindowFrame.Unit.ROWS ? summary.rowCount() : summary.peerGroupCount();
    }

    /** Returns the omitted rows or peer groups between the evaluated rows and {@code bound}. */
    private long countGap(WindowFrame.Unit unit, WindowFrame.Bound bound) {
        if (bound.column() == null || unit == WindowFrame.Unit.RANGE) {
            return 0;
        }
        int[] sides = locateBound(unit, bound);
        return selectRanges(index -> !loaded.get(index) && isBetween(sides, index))
                .mapToLong(index -> countUnits(unit, index))
                .sum();
    }

    /** Loads the rows that a search for a value reaches among the ranges that lie between the frames' bounds. */
    private void loadFrameValue(WindowCall call) {
        int[] inner = selectRanges(selectFrameRanges(call.frame())).toArray();
        boolean forward = !call.name().equals("last_value");
        if (inner.length > 0) {
            loadUntil(
                    inner[forward ? 0 : inner.length - 1],
                    forward ? FORWARD : BACKWARD,
                    getOrdinal(call),
                    getValueCounter(call));
        }
    }

    private void loadOutwards(int direction, long requiredCount, ToLongFunction<RangeSummary> counter) {
        loadUntil(direction == FORWARD ? end : start - 1, direction, requiredCount, counter);
    }

    /** Loads the ranges from the index {@code from} on whose counts are positive, until they sum to {@code requiredCount}. */
    private void loadUntil(int from, int direction, long requiredCount, ToLongFunction<RangeSummary> counter) {
        long total = 0;
        for (int index = from;
                index >= 0 && index < partition.getRangeCount() && total < requiredCount;
                index += direction) {
            long count = counter.applyAsLong(partition.getSummary(index));
            total += count;
            if (count > 0) {
                loaded.set(index);
            }
        }
    }

    /** Returns the largest number of values that a value function counts to find its result. */
    private long getOrdinal(WindowCall call) {
        return call.arguments().size() > 1
                ? summarizeEvaluated(call.arguments().get(1)).offsets().maximum()
                : 1;
    }

    private static ToLongFunction<RangeSummary> getValueCounter(WindowCall call) {
        return call.modifiers().ignoreNulls()
                ? summary -> summary.columns().get(call.arguments().getFirst()).nonNullCount()
                : RangeSummary::rowCount;
    }

    private ColumnSummary summarizeEvaluated(int column) {
        return IntStream.range(start, end)
                .mapToObj(index -> partition.getSummary(index).columns().get(column))
                .reduce(ColumnSummary.EMPTY, ColumnSummary::merge);
    }

    Carry computeCarry() {
        IntPredicate omitted = index -> !loaded.get(index);
        Map<WindowCall, Vector> states = new HashMap<>();
        Map<WindowCall, Value> results = new HashMap<>();
        Map<WindowFrame, Carry.Gaps> gaps = new HashMap<>();
        window.calls().stream()
                .filter(WindowCall::usesFrame)
                .map(WindowCall::frame)
                .forEach(frame -> gaps.put(
                        frame,
                        new Carry.Gaps(countGap(frame.unit(), frame.start()), countGap(frame.unit(), frame.end()))));
        List<WindowCall> stateCalls = WindowStates.listSummarizedCalls(window);
        for (int i = 0; i < stateCalls.size(); i++) {
            WindowCall call = stateCalls.get(i);
            WindowFrame frame = call.frame();
            IntPredicate inFrames = selectFrameRanges(frame);
            if (hasOneFrame(frame)) {
                // All morsels with this frame merge the same states in the same order, so they break ties and round
                // alike.
                results.put(call, mergeStates(i, inFrames).getResults(0, 1).getValue(0));
            } else if (selectRanges(omitted.and(inFrames)).findAny().isPresent()) {
                states.put(call, mergeStates(i, omitted.and(inFrames)).getStates(0, 1));
            }
        }
        return new Carry(
                countRows(omitted.and(index -> index < start)),
                countRows(omitted.and(this::hasLowerRank)),
                countRows(omitted.and(index -> index < start || partition.areTied(index, start))),
                countRows(omitted),
                countPeerGroups(this::hasLowerRank)
                        - countPeerGroups(index -> hasLowerRank(index) && loaded.get(index)),
                states,
                results,
                gaps);
    }

    /** Returns whether all evaluated rows have the same frame, which consists of whole ranges and which other morsels may have too. */
    private boolean hasOneFrame(WindowFrame frame) {
        return (frame.hasUnboundedStart() && frame.hasUnboundedEnd())
                || (frame.unit() != WindowFrame.Unit.ROWS
                        && frame.getBoundColumns().isEmpty()
                        && partition.splitsPeerGroup(start));
    }

    private boolean hasLowerRank(int index) {
        return index < start && !partition.areTied(index, start);
    }

    /** Selects the ranges that are in the frames of all evaluated rows. An omitted range is in all of them or in none. */
    private IntPredicate selectFrameRanges(WindowFrame frame) {
        int[] startSides = locateBound(frame.unit(), frame.start());
        int[] endSides = locateBound(frame.unit(), frame.end());
        boolean hasPeers = frame.unit() != WindowFrame.Unit.ROWS && partition.splitsPeerGroup(start);
        return index -> (startSides[index] == FORWARD && endSides[index] == BACKWARD)
                || (hasPeers && partition.areTied(index, start));
    }

    /** Merges the selected ranges' states of the summarized aggregate with the index {@code stateIndex}, in range order. */
    private Accumulator mergeStates(int stateIndex, IntPredicate selection) {
        int[] indexes = selectRanges(selection).toArray();
        Accumulator merged = FrameAggregator.createAccumulator(
                FrameAggregator.getFunction(
                        WindowStates.listSummarizedCalls(window).get(stateIndex),
                        window.input().getOutputTypes()),
                1);
        merged.merge(new int[indexes.length], partition.getStates(stateIndex).gather(indexes, indexes.length));
        return merged;
    }

    private IntStream selectRanges(IntPredicate selection) {
        return IntStream.range(0, partition.getRangeCount()).filter(selection);
    }

    private long countRows(IntPredicate selection) {
        return selectRanges(selection)
                .mapToLong(index -> partition.getSummary(index).rowCount())
                .sum();
    }

    private long countPeerGroups(IntPredicate selection) {
        int[] indexes = selectRanges(selection).toArray();
        return IntStream.range(0, indexes.length)
                .filter(i -> i == 0 || !partition.areTied(indexes[i - 1], indexes[i]))
                .mapToLong(i -> partition.getSummary(indexes[i]).peerGroupCount())
                .sum();
    }
}
