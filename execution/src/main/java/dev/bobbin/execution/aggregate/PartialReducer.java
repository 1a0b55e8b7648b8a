package dev.bobbin.execution.aggregate;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.OperatorContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces rows to states in segments. One ends when memory is full, when a larger table has stopped finding more
 * duplicates, or when grouping removes little. In the last case it converts rows to states one by one for a while, and
 * then tries again, because the input may change. Row and group counts alone decide.
 */
final class PartialReducer {
    private static final int MAX_SAMPLE_GROUP_COUNT = 1 << 16;
    private static final double MAX_USEFUL_GROUPS_PER_ROW = 0.85;
    private static final int PASS_THROUGH_ROWS_PER_SAMPLED_ROW = 32;

    /** A growing state is one value of one row, which is copied several times on its way to the spool. */
    private static final long MAX_BYTES_PER_GROUP = 2 << 20;

    private final OperatorContext memory;
    private final GroupedStates states;
    private GrowthTrend trend = new GrowthTrend();
    private long segmentRowCount;
    private long passThroughRowCount;

    PartialReducer(AggregationSpec spec, OperatorContext memory) {

        this.memory = memory;
        states = new GroupedStates(spec, memory);
    }

    /** Returns the states that are ready, if any. The caller reads them before its next call. */
    @Nullable
    BatchSource add(Batch batch) {
        if (passThroughRowCount > 0) {
            passThroughRowCount -= batch.rowCount();
            return Sources.of(List.of(states.convertRows(batch)));
        }
        states.add(batch);
        segmentRowCount += batch.rowCount();
        if (!shouldEndSegment()) {
            return null;
        }
        passThroughRowCount = reducesRowCount() ? 0 : PASS_THROUGH_ROWS_PER_SAMPLED_ROW * segmentRowCount;
        segmentRowCount = 0;
        trend = new GrowthTrend();
        return Sources.runAfter(states.read(false), states::clear);
    }

    /** Returns the remaining states, and then releases the memory share if {@code releasesMemory}. */
    BatchSource finish(boolean releasesMemory) {
        return releasesMemory ? Sources.runAfter(states.read(false), memory::finish) : states.read(false);
    }

    private boolean reducesRowCount() {
        return states.getGroupCount() <= MAX_USEFUL_GROUPS_PER_ROW * segmentRowCount;
    }

    private boolean shouldEndSegment() {
        int groupCount = states.getGroupCount();
        if (memory.isOverLimit()
                || memory.getUsedBytes() > MAX_BYTES_PER_GROUP * groupCount
                || (groupCount >= MAX_SAMPLE_GROUP_COUNT && !reducesRowCount())) {
            return true;
        }
        return trend.hasStoppedImproving(groupCount, segmentRowCount) && reducesRowCount();
    }

    /** Compares the share of rows that start a group in each doubling of the table with that in the doubling before. */
    private static final class GrowthTrend {
        private static final int FIRST_GROUP_COUNT = 1 << 14;
        private static final double MIN_IMPROVEMENT = 0.03;

        private int previousGroupCount;
        private long previousRowCount;
        private double previousRate = Double.POSITIVE_INFINITY;

        boolean hasStoppedImproving(int groupCount, long rowCount) {
            if (groupCount < Math.max(FIRST_GROUP_COUNT, 2L * previousGroupCount)) {
                return false;
            }
            double rate = (double) (groupCount - previousGroupCount) / (rowCount - previousRowCount);
            boolean stopped = rate > previousRate * (1 - MIN_IMPROVEMENT);
            previousGroupCount = groupCount;
            previousRowCount = rowCount;
            previousRate = rate;
            return stopped;
        }
    }
}
