package dev.bobbin.planner.adaptive;

import com.google.common.primitives.Doubles;
import dev.bobbin.plan.stage.PlanningLimits;
import java.util.stream.Stream;

/** Chooses how many partitions an exchange has. */
record PartitionCounts(PlanningLimits limits, StageSettings settings) {
    private static final int MAX_PARTITION_BITS = 14;
    private static final double MIN_FRAME_BYTES = 4 << 10;
    private static final int GROWTH_FACTOR = 4;

    /** A morsel's frames for one partition have at least this size, unless the session sets the partition count. */
    private static final double MIN_SMALL_BLOCK_BYTES = 2 * MIN_FRAME_BYTES;

    private static final int MIN_PARTITION_COUNT = 64;

    static final int MIN_PARTITIONS_PER_THREAD = 2;

    private static final int PARTITIONS_PER_THREAD = 4;

    private static final double TARGET_PARTITION_ROW_COUNT = 30_000;

    /** The part of a task's memory for the decoded rows of one partition. The rest is for hash tables and the output. */
    private static final double PARTITION_MEMORY_FRACTION = 0.75;

    /** The part of a task's memory in which it buffers its output. A full buffer becomes one frame for each partition. */
    private static final double OUTPUT_BUFFER_FRACTION = 0.25;

    /** Partitions that exceed their memory by this factor spill nearly all rows, so halving them again gains nothing. */
    private static final double FULL_SPILL_FACTOR = 2;

    /** After a wrong estimate, up to two to the power of this many tasks read each stored partition. */
    private static final int MAX_GROUP_BITS = 3;

    private static final int MAX_GROWTH_PARTITION_COUNT = 1024;

    private static final double MIN_GROWTH_PARTITION_ROW_COUNT = 1_000_000;

    /**
     * Returns the base 2 logarithm of the partition count for {@code outputs}, of which one task reads the same partitions.
     * Finer partitions can be merged later.
     */
    int getPartitionBits(Estimate... outputs) {
        return getPartitionBits(
                Stream.of(outputs).mapToDouble(Estimate::rowCount).sum(),
                Stream.of(outputs)
                        .mapToDouble(output -> output.getSize().getSizeBytes())
                        .sum());
    }

    /** A task reads all {@code states} of its groups, but holds only one for each group. */
    int getAggregatePartitionBits(Estimate states, double groupCount) {
        double sizeBytes = Math.min(states.rowCount(), CostModel.ESTIMATE_ERROR_FACTOR * groupCount)
                * states.rowSize().getBytes();
        return getPartitionBits(states.rowCount(), sizeBytes);
    }

    private int getPartitionBits(double rowCount, double sizeBytes) {
        if (settings.hashPartitionCount() > 0) {
            return toPartitionBits(settings.hashPartitionCount());
        }
        double forParallelism = Math.clamp(
                rowCount / TARGET_PARTITION_ROW_COUNT,
                Math.min(MIN_PARTITION_COUNT, MIN_PARTITIONS_PER_THREAD * limits.width()),
                Math.clamp(
                        MIN_PARTITION_COUNT,
                        MIN_PARTITIONS_PER_THREAD * limits.width(),
                        PARTITIONS_PER_THREAD * limits.width()));
        double forMemory = sizeBytes / (limits.taskMemoryBytes() * PARTITION_MEMORY_FRACTION);
        double forFrames =
                Long.highestOneBit((long) (limits.taskMemoryBytes() * OUTPUT_BUFFER_FRACTION / MIN_FRAME_BYTES));
        double maxCount = Math.min(forFrames, 1 << MAX_PARTITION_BITS);
        double forGrowth = Math.min(getGrowthPartitionCount(rowCount), maxCount);
        return toPartitionBits(Doubles.max(
                forParallelism,
                forGrowth,
                forMemory > FULL_SPILL_FACTOR * maxCount ? maxCount / 2 : Math.min(forMemory, maxCount)));
    }

    private double getGrowthPartitionCount(double rowCount) {
        return Doubles.min(
                (double) GROWTH_FACTOR * PARTITIONS_PER_THREAD * limits.width(),
                rowCount / MIN_GROWTH_PARTITION_ROW_COUNT,
                MAX_GROWTH_PARTITION_COUNT);
    }

    /**
     * Returns the base 2 logarithm of the number of adjacent partitions that are stored as one, because the session's partition count would
     * make their blocks small. {@link PartitionTaskPlanner} separates them again if they exceed a task's size.
     */
    int getGroupBits(Estimate output, int partitionBits, int taskCount) {
        if (settings.hashPartitionCount() == 0) {
            return 0;
        }
        double savedBytes = CostModel.estimateSavedBytes(output);
        int storedBits = toPartitionBits(Doubles.max(
                MIN_PARTITION_COUNT,
                2.0 * PARTITIONS_PER_THREAD * limits.width(),
                savedBytes / taskCount / MIN_SMALL_BLOCK_BYTES,
                savedBytes / new StageShapes(limits, settings).getMaxPartitionBytes()));
        return Math.clamp((long) partitionBits - storedBits, 0, MAX_GROUP_BITS);
    }

    private static int toPartitionBits(double partitionCount) {
        return Math.clamp(
                Long.SIZE - Long.numberOfLeadingZeros((long) Math.ceil(partitionCount) - 1), 1, MAX_PARTITION_BITS);
    }

    /** Returns the number of ranges for hot window partitions. A task has several, because it also sorts their neighbors. */
    int getWindowRangeCount(Estimate rows) {
        return 1 << Math.min(getPartitionBits(rows), MAX_PARTITION_BITS - 1);
    }
}
