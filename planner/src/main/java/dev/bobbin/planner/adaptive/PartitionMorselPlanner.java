package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.planner.adaptive.MorselSource.PartitionedInput;
import dev.bobbin.planner.adaptive.MorselWaves.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each morsel the same partitions of every input, or the same buckets of one partition. Only the sizes of partitions are known. Their
 * buckets are assumed to be equal, except that one of them has what a partition exceeds the median by.
 */
final class PartitionMorselPlanner {
    /** A smaller unit is large only because all are. Splitting it would read the other inputs again and again. */
    private static final double MIN_HOT_TO_MEDIAN_RATIO = 3;

    /** Smaller buckets are processed together, since opening operators for fewer rows costs more than the cache saves. */
    private static final double MIN_GROUP_ROW_COUNT = 12_000;

    /** The morsels of a worker share one fetch of a partition only if it takes at most this part of the shared memory. */
    private static final double MAX_SHARED_FETCH_FRACTION = 0.7;

    /** Each morsel fetches all buckets of a larger partition, so it has at most this many. */
    private static final int MAX_REPEATED_FETCH_COUNT = 8;

    /** One input's sizes in bytes. They are read once for all morsels, since a read visits every partition. */
    private record InputSizes(
            PartitionedInput source,
            StageOutput output,
            long[] partitionSizes,
            long[] storedSizes,
            SliceDivider divider) {}

    private final List<InputSizes> inputs;

    /** The bytes of all inputs, in the partitions of the coarsest one. Power-of-two partition counts nest. */
    private final long[] partitionSizes;

    private final long medianBytes;
    private final boolean hashed;

    /** The buckets of each of those partitions that all inputs distinguish. */
    private final int bucketCount;

    private final int groupLength;
    private final double maxSharedFetchBytes;

    PartitionMorselPlanner(List<PartitionedInput> sources, StageSizes sizes, PlanningLimits limits) {
        maxSharedFetchBytes = MAX_SHARED_FETCH_FRACTION * limits.sharedMemoryBytes();
        int partitionCount = sources.stream()
                .mapToInt(input -> sizes.getPartitionCount(input.stageId()))
                .min()
                .orElseThrow();
        inputs = sources.stream()
                .map(input -> new InputSizes(
                        input,
                        sizes.getSummary(input.stageId()).output(),
                        sizes.getPartitionSizesBytes(input.stageId(), partitionCount),
                        sizes.savedStages().getPartitionSizesBytes(input.stageId()),
                        new SliceDivider(sizes, input.stageId())))
                .toList();
        partitionSizes = new long[partitionCount];
        inputs.forEach(
                input -> Arrays.setAll(partitionSizes, index -> partitionSizes[index] + input.partitionSizes()[index]));
        medianBytes = Arrays.stream(partitionSizes).sorted().toArray()[(partitionCount - 1) / 2];
        hashed = inputs.stream().allMatch(input -> input.output() instanceof StageOutput.Hash);
        bucketCount = inputs.stream()
                .mapToInt(input -> input.output() instanceof StageOutput.Hash hash
                        ? (1 << hash.getHashBits()) / partitionCount
                        : 1)
                .min()
                .orElseThrow();
        long rowCount = sources.stream()
                .mapToLong(input -> sizes.getRowCount(input.stageId()))
                .sum();
        groupLength = Math.clamp(
                (long) Math.ceil(MIN_GROUP_ROW_COUNT * partitionCount * bucketCount / rowCount),
                1,
                partitionCount * bucketCount);
    }

    /** Returns the partitions that, divided only by hash, would leave one morsel with more than {@code maxShareCount} threads' shares of {@code work}. */
    List<Integer> findHotPartitions(double work, double maxShareCount, CostModel costs) {
        double totalBytes = (double) Arrays.stream(partitionSizes).sum();
        int width = costs.limits().width();
        int partCount = Math.min(
                bucketCount, Math.ceilDiv(PartitionCounts.MIN_PARTITIONS_PER_THREAD * width, partitionSizes.length));
        return IntStream.range(0, partitionSizes.length)
                .filter(partition -> {
                    double sizeBytes = estimateLargestPartBytes(partitionSizes[partition], partCount);
                    return isHot(partitionSizes[partition], partCount)
                            && sizeBytes > maxShareCount * totalBytes / width
                            && costs.shouldSplitPartition(work * sizeBytes / totalBytes, work);
                })
                .boxed()
                .toList();
    }

    private double estimateLargestPartBytes(long partitionBytes, int partCount) {
        return partitionBytes - medianBytes + (double) medianBytes / partCount;
    }

    private boolean isHot(long partitionBytes, int partCount) {
        return estimateLargestPartBytes(partitionBytes, partCount) > MIN_HOT_TO_MEDIAN_RATIO * medianBytes / partCount;
    }

    /** Returns the morsels in the order of their partitions. */
    List<MorselInputs> planMorsels(MorselWaves waves) {
        return planMorsels(waves, 0, partitionSizes.length);
    }

    /** Returns the morsels of the partitions {@code [start, end)}. */
    List<MorselInputs> planMorsels(MorselWaves waves, int start, int end) {
        boolean hasTooFewBuckets = (long) partitionSizes.length * bucketCount
                < (long) PartitionCounts.MIN_PARTITIONS_PER_THREAD * waves.waveSize();
        return waves.assignUnits(Arrays.copyOfRange(partitionSizes, start, end)).stream()
                .map(range ->
                        new Range(start + range.start(), start + range.end(), range.sizeBytes(), range.morselCount()))
                .flatMap(range ->
                        range.morselCount() > 1 && bucketCount > 1 ? separatePartitions(range) : Stream.of(range))
                .flatMap(range -> divideRange(range, hasTooFewBuckets).stream())
                .toList();
    }

    /** A morsel with some buckets of a partition has no other partition. */
    private Stream<Range> separatePartitions(Range range) {
        return IntStream.range(range.start(), range.end())
                .mapToObj(index -> new Range(index, index + 1, partitionSizes[index], (int) Math.max(
                        1, Math.round((double) range.morselCount() * partitionSizes[index] / range.sizeBytes()))));
    }

    /**
     * Divides {@code range} by bucket. If that is not enough, it also divides its largest divisible input by offset, and each of those parts
     * reads all of the other inputs.
     */
    private List<MorselInputs> divideRange(Range range, boolean hasTooFewBuckets) {
        InputSizes largest = inputs.getFirst();
        long largestBytes = 0;
        for (InputSizes input : inputs) {
            long inputBytes = Arrays.stream(input.partitionSizes(), range.start(), range.end())
                    .sum();
            if (input.source().divisible() && inputBytes > largestBytes) {
                largest = input;
                largestBytes = inputBytes;
            }
        }
        long otherBytes = range.sizeBytes() - largestBytes;
        double morselBytes = Math.max(1, (double) range.sizeBytes() / range.morselCount());
        boolean hot = isHot(
                Arrays.stream(partitionSizes, range.start(), range.end()).max().orElseThrow(),
                Math.clamp(Math.round(medianBytes / morselBytes), 1, bucketCount));
        int maxBucketPartCount =
                (hot ? otherBytes : range.sizeBytes()) > maxSharedFetchBytes ? MAX_REPEATED_FETCH_COUNT : bucketCount;
        int bucketPartCount = Math.clamp(
                hot ? Math.round(otherBytes / morselBytes) : range.morselCount(),
                1,
                Math.min(bucketCount, maxBucketPartCount));
        // A morsel with one more of a few buckets would be far above its share, so more morsels get equal counts.
        int equalPartCount = Math.ceilDiv(bucketCount, bucketCount / bucketPartCount);
        if ((long) equalPartCount * partitionSizes.length <= StageShapes.MAX_MORSEL_COUNT) {
            bucketPartCount = equalPartCount;
        }
        int offsetPartCount = Math.clamp(
                Math.ceilDiv(largestBytes, Math.max(1, otherBytes)),
                1,
                hot ? range.morselCount() : hasTooFewBuckets ? Math.max(1, range.morselCount() / bucketPartCount) : 1);
        ExchangeSlice whole = getSlice(largest, range);
        List<ExchangeSlice> parts =
                offsetPartCount == 1 ? List.of(whole) : largest.divider().divideEqually(whole, offsetPartCount);

        List<MorselInputs> morsels = new ArrayList<>();
        int firstBucket = range.start() * bucketCount;
        long rangeBucketCount = (long) (range.end() - range.start()) * bucketCount;
        for (ExchangeSlice part : parts) {
            for (int index = 0; index < bucketPartCount; index++) {
                int start = firstBucket + (int) (rangeBucketCount * index / bucketPartCount);
                int end = firstBucket + (int) (rangeBucketCount * (index + 1) / bucketPartCount);
                double fraction = (double) (end - start) / rangeBucketCount;
                Map<Integer, ExchangeSlice> slices = new TreeMap<>();
                for (InputSizes input : inputs) {
                    ExchangeSlice slice = input.source().equals(largest.source()) ? part : getSlice(input, range);
                    slices.put(input.source().inputId(), selectBuckets(slice, input.output(), start, end, fraction));
                }
                morsels.add(new MorselInputs(
                        Map.of(), slices, (long) (fraction * (otherBytes + largestBytes / parts.size()))));
            }
        }
        return morsels;
    }

    private ExchangeSlice getSlice(InputSizes input, Range range) {
        int factor = input.output().getPartitionCount() / partitionSizes.length;
        return StageSizes.createSlice(input.storedSizes(), range.start() * factor, range.end() * factor);
    }

    private ExchangeSlice selectBuckets(ExchangeSlice slice, StageOutput output, int start, int end, double fraction) {
        int hashBits = Integer.numberOfTrailingZeros(partitionSizes.length * bucketCount);
        return hashed
                ? slice.withBuckets(new ExchangeSlice.Buckets(
                        (StageOutput.Hash) output, hashBits, start, end, groupLength, fraction))
                : slice;
    }
}
