package dev.bobbin.plan.stage;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;

/**
 * The splits and exchange slices that the leaves of a plan read in one morsel, by input ID. A leaf without an entry reads
 * nothing.
 *
 * @param estimatedSizeBytes the input size, against which the morsel's progress is measured
 */
public record MorselInputs(
        Map<Integer, List<Split>> splits, Map<Integer, ExchangeSlice> slices, long estimatedSizeBytes) {
    /** Returns whether both read only exchanges, and differ at most in the rows that they keep of those. */
    public boolean readsSameBlocks(MorselInputs other) {
        return splits.isEmpty()
                && !slices.isEmpty()
                && Maps.transformValues(slices, ExchangeSlice::withoutBuckets)
                        .equals(Maps.transformValues(other.slices, ExchangeSlice::withoutBuckets));
    }
}
