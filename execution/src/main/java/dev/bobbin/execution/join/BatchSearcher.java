package dev.bobbin.execution.join;

import dev.bobbin.core.vector.Buffers;
import dev.bobbin.functions.kernel.Integers;

/** Runs many binary searches one step at a time, so that their cache misses overlap. One thread uses it. */
final class BatchSearcher {
    /** A finished search takes up to this many further steps, which change nothing. */
    private static final int STEPS_PER_COMPACTION = 4;

    // The unfinished searches: the index of each, its limit, and a range that holds its result or ends just before it.
    private int[] searchIndexes = new int[0];
    private long[] searchLimits = new long[0];
    private int[] starts = new int[0];
    private int[] lengths = new int[0];

    /**
     * For {@code i < count}, sets both {@code lows[i]} and {@code highs[i]} to the first index of the ascending range
     * {@code [lows[i], highs[i])} whose value is at least {@code limits[i]}, or to the end of that range.
     */
    void findFirstAtLeast(long[] values, int[] lows, int[] highs, long[] limits, int count) {
        searchIndexes = Buffers.ensureLength(searchIndexes, count);
        searchLimits = Buffers.ensureLength(searchLimits, count);
        starts = Buffers.ensureLength(starts, count);
        lengths = Buffers.ensureLength(lengths, count);
        int searchCount = 0;
        int lengthBits = 0;
        for (int i = 0; i < count; i++) {
            searchIndexes[searchCount] = i;
            searchLimits[searchCount] = limits[i];
            starts[searchCount] = lows[i];
            lengths[searchCount] = highs[i] - lows[i];
            lengthBits |= highs[i] - lows[i];
            searchCount += (lows[i] - highs[i]) >>> 31;
        }
        for (int remainingSteps = Integer.SIZE - Integer.numberOfLeadingZeros(lengthBits);
                searchCount > 0;
                remainingSteps -= STEPS_PER_COMPACTION) {
            for (int step = 0; step < Math.min(remainingSteps, STEPS_PER_COMPACTION); step++) {
                halveRanges(values, searchLimits, starts, lengths, searchCount);
            }
            searchCount = removeFinishedSearches(values, lows, highs, searchCount);
        }
    }

    private static void halveRanges(long[] values, long[] limits, int[] starts, int[] lengths, int count) {
        for (int i = 0; i < count; i++) {
            int half = lengths[i] >>> 1;
            starts[i] += half & -Integers.countLess(values[starts[i] + half], limits[i]);
            lengths[i] -= half;
        }
    }

    /** Writes the results of the ranges of one value, and returns the number of the others. */
    private int removeFinishedSearches(long[] values, int[] lows, int[] highs, int count) {
        int remainingCount = 0;
        for (int i = 0; i < count; i++) {
            if (lengths[i] == 1) {
                int result = starts[i] + Integers.countLess(values[starts[i]], searchLimits[i]);
                lows[searchIndexes[i]] = result;
                highs[searchIndexes[i]] = result;
            } else {
                searchIndexes[remainingCount] = searchIndexes[i];
                searchLimits[remainingCount] = searchLimits[i];
                starts[remainingCount] = starts[i];
                lengths[remainingCount++] = lengths[i];
            }
        }
        return remainingCount;
    }
}
