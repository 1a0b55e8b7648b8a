package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.node.BloomFilterWords;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.SharedInput;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.planner.cost.ClusterCosts;
import dev.bobbin.planner.cost.Costs;
import java.util.List;

/**
 * Applies {@link Costs} to the cluster of one query, to choose between ways of distributing an operator. Work is counted in
 * rows: one unit is reading, writing or hashing a narrow row.
 *
 * @param overflowCount see {@link RemainingPlan#overflowCount}
 */
record CostModel(PlanningLimits limits, StageSettings settings, int overflowCount) {
    enum FilterMethod {
        NONE,
        /** Each worker reads the keys and builds the filter, which is exact if the keys are dense in their range. */
        BUILD_ON_EACH_WORKER,
        /** A stage builds the filter once, and each worker reads its words. */
        SAVE_BLOOM_FILTER
    }

    static final double FILTER_BYTES_PER_KEY = 2;
    static final double FILTER_WORK_PER_KEY = 0.5;

    /** Gives a false positive rate of about 2%. */
    private static final double MAX_BLOOM_BITS_PER_KEY = 10;

    /** About 7% of the other keys pass. */
    private static final double MIN_BLOOM_BITS_PER_KEY = 6;

    /** Replaces {@link #MIN_BLOOM_BITS_PER_KEY} for a filter that would not fit otherwise. About 17% of the other keys pass. */
    private static final double MIN_FITTED_BLOOM_BITS_PER_KEY = 4;

    /** The part of the planned shared memory that one saved filter may take. The rest is for broadcast joins. */
    private static final double SAVED_FILTER_FRACTION = 0.7;

    /** Hashing a key and loading its word, which misses the cache. */
    private static final double FILTER_TEST_COST = 2;

    /** Each bit a key lowers the natural logarithm of the false positive rate by this. */
    private static final double FALSE_POSITIVE_DECAY = 0.4;

    /** The part of a scan's output that a runtime filter is expected to drop. */
    private static final double DROPPED_FRACTION = 0.5;

    /**
     * Replaces {@link #DROPPED_FRACTION} if only distinct counts, which are often wrong, suggest that the filter drops
     * rows.
     */
    private static final double UNFILTERED_DROPPED_FRACTION = 0.25;

    /** A saved partition is hot if it has more than this multiple of the stage's bytes per thread. */
    static final double MAX_SAVED_PARTITION_SHARES = 1;

    /**
     * Replaces {@link #MAX_SAVED_PARTITION_SHARES} for rows that are computed from a partition, all of which must be saved
     * to split it.
     */
    static final double MAX_COMPUTED_PARTITION_SHARES = 1.5;

    /**
     * Replaces {@link #MAX_SAVED_PARTITION_SHARES} for a hot key of a window or an aggregate that the table sample
     * missed, which takes further exchanges to split.
     */
    static final double MAX_UNPLANNED_PARTITION_SHARES = 3;

    /**
     * Replaces {@link #MAX_SAVED_PARTITION_SHARES} under a rank limit, which drops most rows of a large partition before
     * they are sorted.
     */
    static final double MAX_RANK_LIMITED_PARTITION_SHARES = 3;

    /** The usual ratio of decoded to saved bytes. */
    static final double COMPRESSION_RATIO = 2.5;

    /** A row of long values is the work of several rows, however well they compress. */
    static final double DECODED_BYTES_PER_WORK = 256;

    /** The least work for which a morsel is worth its fixed cost in the log and the spool. */
    static final double MIN_MORSEL_WORK = 100_000;

    /** The work that one thread does in the time that a stage boundary takes. */
    private static final double BOUNDARY_WORK = 250_000;

    /** A morsel's splits travel in one message, and those of a system table contain its rows. */
    static final double MAX_MORSEL_PAYLOAD_BYTES = 8 << 20;

    /** The group width up to which creating a group costs no more work than its input row. */
    private static final double NARROW_GROUP_BYTES = 24;

    private static final double GROUP_BYTES_PER_WORK = 24;

    /** A partition is divided if it takes one thread longer than this many stage boundaries. */
    private static final double SPLIT_BOUNDARY_COUNT = 2;

    /** The work that a scanned row causes in later operators, and that a runtime filter can save. */
    private static final double WORK_PER_SCANNED_ROW = 4;

    /** One text column of a shared input cannot exceed this size. */
    private static final double MAX_SHARED_BYTES = 1 << 30;

    /** The fraction of the shared memory that a plan may fill. The rest allows for estimation errors. */
    private static final double PLANNED_SHARED_FRACTION = 0.7;

    /** The part of the shared memory for the keys of one runtime filter, or for one input whose size is only estimated. */
    private static final double SMALL_SHARED_FRACTION = 0.25;

    /** The factor by which sizes are taken to exceed their estimates after a shared input has overflowed. */
    private static final double OVERFLOW_MARGIN = 16;

    /** The factor by which an estimated row count may be wrong without changing a choice that is made early. */
    static final double ESTIMATE_ERROR_FACTOR = 4;

    static double estimateSavedBytes(Estimate output) {
        return output.rowCount() * output.rowSize().getBytes() / COMPRESSION_RATIO;
    }

    /** Returns the work of creating one group and returning it, which grows with the width of its keys and states. */
    static double estimateGroupWork(RowSize rowSize) {
        return Math.max(0, (rowSize.getBytes() - NARROW_GROUP_BYTES) / GROUP_BYTES_PER_WORK);
    }

    static long sumPayloadBytes(List<Split> splits) {
        return splits.stream().mapToLong(split -> split.payload().length).sum();
    }

    /** Raises the work of a scan whose splits are too large for one morsel, so that it never {@link #fitsOneMorsel}. */
    static Estimate addPayloadWork(Estimate scan, List<Split> splits) {
        double morselCount = sumPayloadBytes(splits) / MAX_MORSEL_PAYLOAD_BYTES;
        return morselCount > 1 ? scan.withWork(Math.max(scan.work(), morselCount * BOUNDARY_WORK)) : scan;
    }

    /** Returns whether one morsel finishes the work sooner than many morsels and a further stage. */
    boolean fitsOneMorsel(Estimate estimate) {
        return Math.max(estimate.work(), estimate.getSize().getSizeBytes() / DECODED_BYTES_PER_WORK) <= BOUNDARY_WORK
                && !exceedsTaskInputSize(estimate.work());
    }

    /** Returns whether a hot partition would delay its stage by more than the further stages that split it take. */
    boolean shouldSplitPartition(double work, double stageWork) {
        return work - stageWork / limits.width() > SPLIT_BOUNDARY_COUNT * BOUNDARY_WORK || exceedsTaskInputSize(work);
    }

    /** Returns whether to split a partition with {@code fraction} of {@code stageWork}, given a limit in threads' shares. */
    boolean isHotPartition(double fraction, double stageWork, double maxShareCount) {
        return fraction * limits.width() > maxShareCount && shouldSplitPartition(fraction * stageWork, stageWork);
    }

    private boolean exceedsTaskInputSize(double work) {
        return work * Long.BYTES > settings.maxTaskInputBytes();
    }

    /** Returns whether {@code rowCount} rows cause more work than the cluster loses in a further step. */
    boolean outweighsStep(double rowCount) {
        return rowCount * WORK_PER_SCANNED_ROW > BOUNDARY_WORK * limits.width();
    }

    /** Returns whether every worker should compute a build side by itself, instead of reading it from a stage. */
    boolean shouldComputeOnEachWorker(Estimate build) {
        return build.work() <= BOUNDARY_WORK * limits.width() / limits.workerCount() && canShareUnsaved(build);
    }

    /** A table whose rows are all broadcast costs a worker no more to scan than to read from a stage. */
    boolean shouldScanOnEachWorker(Estimate table) {
        return !table.filtered() && table.sharedBytes() == 0 && canShareUnsaved(table);
    }

    private boolean canShareUnsaved(Estimate build) {
        return overflowCount == 0
                && !exceedsTaskInputSize(build.work())
                && isSmallSharedInput(build.sharedBytes()
                        + build.withRowCount(build.maxRowCount()).getTableSizeBytes());
    }

    private double getSharedMemoryBytes() {
        return overflowCount >= SharedInput.MAX_OVERFLOW_COUNT
                ? 0
                : limits.sharedMemoryBytes() / Math.pow(OVERFLOW_MARGIN, overflowCount);
    }

    private boolean isSmallSharedInput(double sizeBytes) {
        return sizeBytes < getSharedMemoryBytes() * SMALL_SHARED_FRACTION;
    }

    boolean fitsSharedMemory(double sizeBytes) {
        return sizeBytes <= getPlannedSharedBytes();
    }

    private double getPlannedSharedBytes() {
        return Math.min(getSharedMemoryBytes() * PLANNED_SHARED_FRACTION, MAX_SHARED_BYTES);
    }

    /** Returns whether a hash table on every worker costs less than an exchange of {@code probe} and its stage boundary. */
    boolean shouldBroadcast(Estimate build, Estimate probe) {
        return switch (settings.joinDistribution()) {
            case BROADCAST -> true;
            case PARTITIONED -> false;
            case AUTOMATIC ->
                getClusterCosts().getBroadcastCost(build.getSize()) <= Costs.getExchangeCost(probe.getSize());
        };
    }

    private ClusterCosts getClusterCosts() {
        return new ClusterCosts(limits.workerCount(), limits.width());
    }

    /** Returns whether a build side is broadcast even if it is several times larger than its estimate. */
    boolean isCertainBroadcast(Estimate build) {
        Estimate larger = build.multiply(ESTIMATE_ERROR_FACTOR, ESTIMATE_ERROR_FACTOR);
        return isSmallSharedInput(larger.getTableSizeBytes()) && shouldBroadcast(larger, build.withRowCount(0));
    }

    /** Returns whether a join is partitioned even if its build side is several times smaller than its estimate. */
    boolean isCertainPartitioning(Estimate build, Estimate probe) {
        Estimate smaller = build.filter(1 / ESTIMATE_ERROR_FACTOR);
        return !fitsSharedMemory(smaller.getTableSizeBytes()) || !shouldBroadcast(smaller, probe);
    }

    /** Sizes a saved filter so that loading one more bit a key on all workers costs as much as the rows of {@code scan} that it drops. */
    Estimate chooseBloomFilterWords(double keyCount, Estimate scan) {
        double costPerBit = getClusterCosts()
                .getFilterLoadCost(estimateBloomFilterWords(keyCount, 1).getSize());
        double unmatchedCost = DROPPED_FRACTION * Costs.getExchangeCost(scan.getSize());
        double bitsPerKey = Math.log(FALSE_POSITIVE_DECAY * unmatchedCost / costPerBit) / FALSE_POSITIVE_DECAY;
        return estimateBloomFilterWords(
                keyCount, Math.min(Math.max(bitsPerKey, MIN_BLOOM_BITS_PER_KEY), getMaxBloomBitsPerKey(keyCount)));
    }

    private double getMaxBloomBitsPerKey(double keyCount) {
        return Math.min(
                MAX_BLOOM_BITS_PER_KEY,
                SAVED_FILTER_FRACTION * getPlannedSharedBytes() * Byte.SIZE / Math.max(1, keyCount));
    }

    /** Returns whether {@code filter} fits beside the shared inputs of {@code scan}, and costs less than an exchange of its {@code droppedFraction}. */
    boolean shouldLoadFilter(RemainingPlan.SavedFilter filter, double droppedFraction, Estimate scan) {
        Costs.Size words = Estimate.ofRows(filter.wordCount(), RowSize.of(BloomFilterWords.OUTPUT_TYPES))
                .getSize();
        return fitsSharedMemory(scan.sharedBytes() + filter.getSizeBytes())
                && getClusterCosts().getFilterLoadCost(words) + FILTER_TEST_COST * scan.maxRowCount()
                        < droppedFraction
                                * Costs.getExchangeCost(
                                        scan.withRowCount(scan.maxRowCount()).getSize());
    }

    private static Estimate estimateBloomFilterWords(double keyCount, double bitsPerKey) {
        return Estimate.ofRows(
                Math.floor(keyCount * bitsPerKey / Long.SIZE) + 1, RowSize.of(BloomFilterWords.OUTPUT_TYPES));
    }

    /** Returns whether a saved filter of {@code keys} and a second {@code scan} cost less than an exchange of its {@code unmatchedFraction}. */
    boolean shouldBypassJoin(Estimate scan, double unmatchedFraction, Costs.Size keys) {
        return getSavedFilterCost(keys) + Costs.getScanCost(scan.getSize())
                < unmatchedFraction * Costs.getExchangeCost(scan.getSize());
    }

    private double getSavedFilterCost(Costs.Size keys) {
        double bitsPerKey = getMaxBloomBitsPerKey(keys.rowCount());
        return bitsPerKey >= MIN_FITTED_BLOOM_BITS_PER_KEY
                ? getClusterCosts()
                        .getSavedFilterCost(
                                keys,
                                estimateBloomFilterWords(keys.rowCount(), bitsPerKey)
                                        .getSize())
                : Double.POSITIVE_INFINITY;
    }

    /** Returns the cheaper way to filter {@code scan} by {@code keys}, unless it costs more than an exchange of the dropped rows. */
    FilterMethod chooseFilterMethod(PushedFilter.Keys keys, Estimate scan) {
        if (scan.maxRowCount() <= MIN_MORSEL_WORK || keys.size().rowCount() >= scan.maxRowCount()) {
            return FilterMethod.NONE;
        }
        double buildCost = Costs.getKeyFilterCost(keys.size());
        double costOnEachWorker = isSmallSharedInput(keys.size().getSizeBytes())
                ? buildCost * limits.workerCount()
                : Double.POSITIVE_INFINITY;
        // A large filter is not built on the evidence of distinct counts alone.
        boolean canSave = keys.partitioned()
                && (keys.filtered()
                        || isSmallSharedInput(
                                estimateBloomFilterWords(keys.size().rowCount(), MAX_BLOOM_BITS_PER_KEY)
                                        .getSize()
                                        .getSizeBytes()));
        double savedCost = canSave ? getSavedFilterCost(keys.size()) : Double.POSITIVE_INFINITY;
        // A filter also spares the decoding of the rows that the scan's own predicate drops.
        double gain = (keys.filtered() ? DROPPED_FRACTION : UNFILTERED_DROPPED_FRACTION)
                * Costs.getExchangeCost(scan.withRowCount(scan.maxRowCount()).getSize());
        if (Math.min(costOnEachWorker, savedCost) >= gain) {
            return FilterMethod.NONE;
        }
        return costOnEachWorker <= savedCost ? FilterMethod.BUILD_ON_EACH_WORKER : FilterMethod.SAVE_BLOOM_FILTER;
    }
}
