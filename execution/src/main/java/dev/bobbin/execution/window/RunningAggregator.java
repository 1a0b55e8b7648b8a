package dev.bobbin.execution.window;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.plan.node.WindowCall;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates frames that start at their partition's first row, in linear time and in row order. A chain of frames that
 * each extend the previous one is a lane. Each step advances all lanes by one frame with one accumulator call. A long
 * chain is cut into lanes that start from a copy of a sequentially computed state.
 */
final class RunningAggregator extends FrameAggregator {
    private static final int MIN_LANE_LENGTH = 48;

    /** A lane of a large state is longer, so that its copy costs each frame at most about this many bytes. */
    private static final int COPIED_BYTES_PER_FRAME = 8;

    /** With DISTINCT, the rows whose arguments occur for the first time in their partition. */
    private final @Nullable BitSet firstOccurrences;

    private final long emptyStateBytes;

    private Accumulator prefix;
    private int prefixStart = -1;
    private int prefixEnd;
    /** The start of the previous lane's frames. */
    private int lastStart = -1;

    RunningAggregator(WindowCall call, Chunk chunk, @Nullable Vector carriedState, OperatorContext memory) {
        super(call, chunk, carriedState, memory);
        firstOccurrences = call.modifiers().distinct()
                ? ValueIds.assign(call.arguments(), chunk, memory).findFirstOccurrences(chunk)
                : null;
        emptyStateBytes = createAccumulator(function, 1).getSizeBytes();
        prefix = createFrameAccumulator(1);
    }

    @Override
    Vector aggregateDistinctFrames(int[] starts, int[] ends, int frameCount) {
        // Lanes are numbered in frame order. Their groups are numbered by descending length, so active ones are
        // contiguous.
        int[] laneStarts = new int[frameCount + 1];
        int laneCount = 0;
        int maxLaneLength = Math.clamp(
                (prefix.getSizeBytes() - emptyStateBytes) / COPIED_BYTES_PER_FRAME,
                MIN_LANE_LENGTH,
                Batch.TARGET_ROW_COUNT);
        for (int frame = 0; frame < frameCount; frame++) {
            if (frame == 0
                    || starts[frame] != starts[frame - 1]
                    || ends[frame] < ends[frame - 1]
                    || frame - laneStarts[laneCount - 1] == maxLaneLength) {
                laneStarts[laneCount++] = frame;
            }
        }
        laneStarts[laneCount] = frameCount;
        int[] activeCounts = new int[maxLaneLength + 1];
        int[] laneGroups = assignGroups(laneStarts, laneCount, activeCounts);

        Accumulator lanes = createAccumulator(function, laneCount);
        int[] firstFrames = new int[laneCount];
        int[] addedEnds = new int[laneCount];
        for (int lane = 0; lane < laneCount; lane++) {
            int frame = laneStarts[lane];
            firstFrames[laneGroups[lane]] = frame;
            addedEnds[laneGroups[lane]] = starts[frame] == lastStart || carriedState != null
                    ? copyPrefix(starts[frame], ends[frame], lanes, laneGroups[lane])
                    : starts[frame];
            lastStart = starts[frame];
        }
        return advanceLanes(lanes, activeCounts, firstFrames, addedEnds, ends, frameCount);
    }

    /** Returns each lane's group, and writes the number of lanes that are longer than each length to {@code activeCounts}. */
    private static int[] assignGroups(int[] laneStarts, int laneCount, int[] activeCounts) {
        for (int lane = 0; lane < laneCount; lane++) {
            activeCounts[laneStarts[lane + 1] - laneStarts[lane] - 1]++;
        }
        for (int length = activeCounts.length - 2; length >= 0; length--) {
            activeCounts[length] += activeCounts[length + 1];
        }
        int[] nextGroups = activeCounts.clone();
        int[] laneGroups = new int[laneCount];
        for (int lane = 0; lane < laneCount; lane++) {
            laneGroups[lane] = nextGroups[laneStarts[lane + 1] - laneStarts[lane]]++;
        }
        return laneGroups;
    }

    /** Gives a group the state of the rows {@code [start, end)}, and returns {@code end}. */
    private int copyPrefix(int start, int end, Accumulator lanes, int groupId) {
        if (prefixStart != start || prefixEnd > end) {
            prefix = createFrameAccumulator(1);
            prefixStart = start;
            prefixEnd = start;
        }
        addRows(prefix, () -> addRange(0, prefixEnd, end));
        prefixEnd = end;
        lanes.merge(new int[] {groupId}, prefix.getStates(0, 1));
        return end;
    }

    private Vector advanceLanes(
            Accumulator lanes, int[] activeCounts, int[] firstFrames, int[] addedEnds, int[] ends, int frameCount) {
        VectorBuilder results = VectorBuilder.create(call.resultType(), frameCount);
        int[] resultRows = new int[frameCount];
        for (int step = 0; activeCounts[step] > 0; step++) {
            int currentStep = step;
            addRows(lanes, () -> {
                for (int group = 0; group < activeCounts[currentStep]; group++) {
                    int frame = firstFrames[group] + currentStep;
                    addRange(group, addedEnds[group], ends[frame]);
                    addedEnds[group] = ends[frame];
                    resultRows[frame] = results.size() + group;
                }
            });
            results.appendAll(lanes.getResults(0, activeCounts[step]));
            checkResultMemory(results);
        }
        return results.build().gather(resultRows, frameCount);
    }

    private void addRange(int groupId, int start, int end) {
        if (firstOccurrences == null) {
            feeder.addRange(groupId, start, end);
            return;
        }
        for (int row = start; row < end; row++) {
            if (firstOccurrences.get(row)) {
                feeder.addRange(groupId, row, row + 1);
            }
        }
    }
}
