package dev.bobbin.execution.aggregate;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the table of a {@link PartialReducer} in the cache where a larger one removes hardly more rows. It finds the least group
 * count at which an unlimited segment had reduced nearly as well as at its end, and ends the following segments there. The
 * limit is lifted when they reduce less well, and periodically, because the input may change (journal/group-tables.md).
 */
final class SegmentSizeLimit {
    private static final int MIN_GROUP_COUNT = 1 << 12;
    private static final int LIMITED_ROWS_PER_SAMPLED_ROW = 8;

    /** The groups for each row of limited segments, relative to those of the unlimited segment. */
    private static final double MAX_OUTPUT_FACTOR = 1.1;

    private record Sample(int groupCount, long rowCount) {}

    /** One sample for each doubling of the unlimited segment's table. */
    private final List<Sample> samples = new ArrayList<>();

    private int maxGroupCount;
    private double maxGroupsPerRow;
    private long remainingRowCount;

    boolean isActive() {
        return remainingRowCount > 0;
    }

    boolean isReached(int groupCount) {
        return isActive() && groupCount >= maxGroupCount;
    }

    /** Takes the counts of the current segment after each batch. */
    void recordProgress(int groupCount, long rowCount) {
        if (!isActive() && groupCount >= (long) MIN_GROUP_COUNT << samples.size()) {
            samples.add(new Sample(groupCount, rowCount));
        }
    }

    void finishSegment(int groupCount, long rowCount) {
        if (isActive()) {
            remainingRowCount = groupCount > maxGroupsPerRow * rowCount ? 0 : remainingRowCount - rowCount;
            return;
        }
        maxGroupsPerRow = MAX_OUTPUT_FACTOR * groupCount / rowCount;
        for (Sample sample : samples) {
            if (sample.groupCount() < groupCount && sample.groupCount() <= maxGroupsPerRow * sample.rowCount()) {
                maxGroupCount = sample.groupCount();
                remainingRowCount = LIMITED_ROWS_PER_SAMPLED_ROW * rowCount;
                break;
            }
        }
        clearSamples();
    }

    /** Discards the samples of the current segment. */
    void clearSamples() {
        samples.clear();
    }
}
