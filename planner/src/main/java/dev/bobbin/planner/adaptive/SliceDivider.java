package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.stage.ExchangeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Divides slices of one stage at byte offsets, so that the parts depend only on the sizes of its partitions. */
final class SliceDivider {
    /** A part may have no frame at all if it is smaller than this, unless the stage's morsels each wrote less. */
    private static final long MIN_PART_BYTES = 256 << 10;

    /** Bounds the planning time. The parts' sizes are then within a few percent of their shares. */
    private static final int MAX_UNITS_PER_PART = 256;

    private final StageSizes sizes;
    private final int stageId;
    private final long rowCount;
    private long[] partitionSizes = new long[0];

    SliceDivider(StageSizes sizes, int stageId) {
        this.sizes = sizes;
        this.stageId = stageId;
        rowCount = sizes.getRowCount(stageId);
    }

    List<ExchangeSlice> divideEqually(ExchangeSlice slice, int partCount) {
        return divideSlice(slice, new MorselWaves(partCount, 1));
    }

    /** Returns at least one part of {@code slice}, which has whole partitions, and at most one for each morsel of {@code waves}. */
    List<ExchangeSlice> divideSlice(ExchangeSlice slice, MorselWaves waves) {
        List<MorselWaves.Range> ranges = waves.assignUnits(createUnits(slice.sizeBytes(), waves.getMorselCount()));
        if (ranges.size() == 1) {
            return List.of(slice);
        }
        List<ExchangeSlice> parts = new ArrayList<>();
        int partition = slice.partitionStart();
        long offset = 0;
        for (MorselWaves.Range range : ranges) {
            for (; offset == getSizeBytes(slice, partition); partition++) {
                offset = 0;
            }
            int firstPartition = partition;
            long startOffset = offset;
            for (offset += range.sizeBytes(); offset > getSizeBytes(slice, partition); partition++) {
                offset -= getSizeBytes(slice, partition);
            }
            parts.add(new ExchangeSlice(
                    firstPartition,
                    partition + 1,
                    range.sizeBytes(),
                    new ExchangeSlice.Offsets(startOffset, offset),
                    slice.buckets()));
        }
        return parts;
    }

    /** Returns equal sizes that add up to {@code sizeBytes}, and are positive if there are several. */
    private long[] createUnits(long sizeBytes, int partCount) {
        long maxCount = Math.min(Math.min(sizeBytes, rowCount), (long) MAX_UNITS_PER_PART * partCount);
        long[] units = new long
                [Math.clamp(
                        Math.min(maxCount, Math.max(sizes.getMorselCount(stageId), sizeBytes / MIN_PART_BYTES)),
                        1,
                        Integer.MAX_VALUE)];
        long remainder = sizeBytes % units.length;
        Arrays.setAll(
                units,
                unit -> sizeBytes / units.length
                        + remainder * (unit + 1) / units.length
                        - remainder * unit / units.length);
        return units;
    }

    private long getSizeBytes(ExchangeSlice slice, int partition) {
        if (slice.partitionEnd() - slice.partitionStart() == 1) {
            return slice.sizeBytes();
        }
        if (partitionSizes.length == 0) {
            partitionSizes = sizes.savedStages().getPartitionSizesBytes(stageId);
        }
        return partitionSizes[partition];
    }
}
