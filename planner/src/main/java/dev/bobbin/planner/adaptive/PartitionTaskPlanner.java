package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.plan.stage.TaskInputs;
import dev.bobbin.planner.adaptive.TaskSource.PartitionedInput;
import dev.bobbin.planner.adaptive.TaskWaves.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Gives each task the same range of partitions from every input, and splits the partitions that are far above the median. */
final class PartitionTaskPlanner {
    /** A smaller partition is large only because all are. Splitting it would read the other inputs again and again. */
    private static final double MIN_HOT_TO_MEDIAN_RATIO = 3;

    /** One input's sizes in bytes. They are read once for all tasks, since a read visits every partition. */
    private record InputSizes(
            PartitionedInput source,
            StageOutput output,
            long[] partitionSizes,
            long[] storedSizes,
            SliceDivider divider) {}

    private final List<InputSizes> inputs;

    /** The bytes of all inputs, in the partitions of the coarsest one or in equal parts of them. Power-of-two partition counts nest. */
    private final long[] partitionSizes;

    private final boolean dividesStoredPartitions;
    private final double minHotBytes;

    /** @param maxPartitionBytes the median size above which the partitions that were stored together are separated */
    PartitionTaskPlanner(TaskSource.Partitions source, StageSizes sizes, long maxPartitionBytes) {
        int storedCount = Integer.MAX_VALUE;
        int maxCount = Integer.MAX_VALUE;
        for (PartitionedInput input : source.inputs()) {
            int inputCount = sizes.getPartitionCount(input.stageId());
            storedCount = Math.min(storedCount, inputCount);
            maxCount = Math.min(
                    maxCount, inputCount << sizes.getSummary(input.stageId()).groupBits());
        }
        int partitionCount = storedCount;
        while (partitionCount < maxCount
                && getMedian(sumSizes(readSizes(source, sizes, partitionCount))) > maxPartitionBytes) {
            partitionCount *= 2;
        }
        dividesStoredPartitions = partitionCount > storedCount;
        inputs = readSizes(source, sizes, partitionCount);
        partitionSizes = sumSizes(inputs);
        minHotBytes = MIN_HOT_TO_MEDIAN_RATIO * getMedian(partitionSizes);
    }

    private static List<InputSizes> readSizes(TaskSource.Partitions source, StageSizes sizes, int partitionCount) {
        return source.inputs().stream()
                .map(input -> new InputSizes(
                        input,
                        sizes.getSummary(input.stageId()).output(),
                        sizes.getPartitionSizesBytes(input.stageId(), partitionCount),
                        sizes.savedStages().getPartitionSizesBytes(input.stageId()),
                        new SliceDivider(sizes, input.stageId())))
                .toList();
    }

    private static long[] sumSizes(List<InputSizes> inputs) {
        long[] sums = new long[inputs.getFirst().partitionSizes().length];
        for (InputSizes input : inputs) {
            Arrays.setAll(sums, partition -> sums[partition] + input.partitionSizes()[partition]);
        }
        return sums;
    }

    private static long getMedian(long[] values) {
        return Arrays.stream(values).sorted().toArray()[(values.length - 1) / 2];
    }

    /** Returns the partitions that, kept whole, would leave one task with more than {@code maxShareCount} threads' shares of {@code work}. */
    List<Integer> findHotPartitions(double work, double maxShareCount, CostModel costs) {
        double totalBytes = (double) Arrays.stream(partitionSizes).sum();
        double minBytes = Math.max(
                minHotBytes, maxShareCount * totalBytes / costs.limits().width());
        return IntStream.range(0, partitionSizes.length)
                .filter(partition -> partitionSizes[partition] > minBytes
                        && costs.shouldSplitPartition(work * partitionSizes[partition] / totalBytes, work))
                .boxed()
                .toList();
    }

    /** Returns the tasks in the order of their partitions. */
    List<TaskInputs> planTasks(TaskWaves waves) {
        boolean hasTooFewPartitions =
                partitionSizes.length < PartitionCounts.MIN_PARTITIONS_PER_THREAD * waves.waveSize();
        List<TaskInputs> tasks = new ArrayList<>();
        for (Range range : assignPartitions(waves)) {
            long largestBytes = Arrays.stream(partitionSizes, range.start(), range.end())
                    .max()
                    .orElseThrow();
            if (range.taskCount() > 1 && (hasTooFewPartitions || largestBytes > minHotBytes)) {
                tasks.addAll(splitRange(range));
            } else {
                tasks.add(new TaskInputs(Map.of(), getSlices(range), range.sizeBytes()));
            }
        }
        return tasks;
    }

    /** Splits the largest divisible input of {@code range}. Each part reads all of the other inputs. */
    private List<TaskInputs> splitRange(Range range) {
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
        int partCount = Math.clamp(Math.ceilDiv(largestBytes, Math.max(1, otherBytes)), 1, range.taskCount());
        List<ExchangeSlice> parts = largest.divider().divideEqually(getSlice(largest, range), partCount);
        List<TaskInputs> tasks = new ArrayList<>();
        for (ExchangeSlice part : parts) {
            Map<Integer, ExchangeSlice> slices = getSlices(range);
            slices.put(largest.source().inputId(), part);
            tasks.add(new TaskInputs(Map.of(), slices, otherBytes + largestBytes / parts.size()));
        }
        return tasks;
    }

    private Map<Integer, ExchangeSlice> getSlices(Range range) {
        Map<Integer, ExchangeSlice> slices = new TreeMap<>();
        inputs.forEach(input -> slices.put(input.source().inputId(), getSlice(input, range)));
        return slices;
    }

    private ExchangeSlice getSlice(InputSizes input, Range range) {
        int storedCount = input.output().getPartitionCount();
        if (storedCount >= partitionSizes.length) {
            int factor = storedCount / partitionSizes.length;
            return StageSizes.createSlice(input.storedSizes(), range.start() * factor, range.end() * factor);
        }
        int partCount = partitionSizes.length / storedCount;
        int stored = range.start() / partCount;
        int shift = Long.SIZE - Integer.numberOfTrailingZeros(partitionSizes.length);
        // The mask omits the bits of the stored partition, since a row with a null key may be in any.
        ExchangeSlice.HashFilter filter = new ExchangeSlice.HashFilter(
                ((StageOutput.Hash) input.output()).keys(),
                (partCount - 1L) << shift,
                (long) (range.start() % partCount) << shift);
        return new ExchangeSlice(stored, stored + 1, input.storedSizes()[stored], null, filter);
    }

    /** A filter selects one part of a stored partition, so such parts are not merged. */
    private List<Range> assignPartitions(TaskWaves waves) {
        List<Range> ranges = waves.assignUnits(partitionSizes);
        return !dividesStoredPartitions
                ? ranges
                : ranges.stream()
                        .flatMap(range -> IntStream.range(range.start(), range.end())
                                .mapToObj(
                                        index -> new Range(index, index + 1, partitionSizes[index], range.taskCount())))
                        .toList();
    }
}
