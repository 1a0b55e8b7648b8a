package dev.bobbin.execution.partition;

import com.google.common.primitives.Ints;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchGatherer;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.execution.hash.GroupTable;
import dev.bobbin.execution.hash.KeyDictionary;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.sort.RowSorter;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the frequent window partitions of a sample into ranges of the order keys, and hashes the other rows. */
public final class WindowRangePartitioner implements Partitioner {
    private static final int HOT_HASH_COUNT = 1 << 12;

    /**
     * The ranges of a stage.
     *
     * @param hotKeys the partition keys that have ranges
     * @param firstRanges the first range of each of {@code hotKeys}, and the end of the last one's
     * @param bounds the upper bound of each range; that of a key's last range is not used
     */
    public record Layout(Batch hotKeys, List<Integer> firstRanges, Batch bounds) {}

    private final StageOutput.WindowRanges output;
    private final int[] keyColumns;
    private final List<Type> keyTypes;
    private final KeyDictionary hotKeys;
    private final int[] firstRanges;
    private final RangePartitioner ranges;
    private final BatchGatherer gatherer;
    /** 1 at the low bits of the hash of each hot key. */
    private final byte[] hotHashFlags = new byte[HOT_HASH_COUNT];

    private long[] hashes;
    private int[] candidateRows = new int[0];
    private int[] keyIndexes = new int[0];

    public WindowRangePartitioner(StageOutput.WindowRanges output, List<Type> types, Layout layout) {
        this.output = output;
        keyColumns = Ints.toArray(output.partitionKeys());
        keyTypes = output.partitionKeys().stream().map(types::get).toList();
        hotKeys = new KeyDictionary(keyTypes, layout.hotKeys());
        firstRanges = Ints.toArray(layout.firstRanges());
        ranges = new RangePartitioner(
                new RowOrder(types, output.orderKeys()), layout.bounds(), output.rangeCount(), output.spreadsTies());
        gatherer = new BatchGatherer(types.size());
        hashes = new long[layout.hotKeys().rowCount()];
        if (keyColumns.length > 0) {
            ValueHasher.hashRows(keyTypes, layout.hotKeys(), hashes);
        }
        Arrays.stream(hashes).forEach(hash -> hotHashFlags[(int) hash & (HOT_HASH_COUNT - 1)] = 1);
    }

    /** Divides the ranges among the keys that have the rows of at least two in the sample, in proportion to their rows. */
    public static Layout computeLayout(StageOutput.WindowRanges output, List<Type> types, Batch wholeSample) {
        Batch sample = selectRows(wholeSample, types, output.sampleSelection());
        GroupTable groups =
                new GroupTable(output.partitionKeys().stream().map(types::get).toList(), 0);
        int[] groupIds = new int[sample.rowCount()];
        groups.getOrAddIds(sample.selectColumns(Ints.toArray(output.partitionKeys())), groupIds);
        int[] groupSizes = new int[groups.getGroupCount()];
        Arrays.stream(groupIds).forEach(group -> groupSizes[group]++);
        int[] sortedRows = sortByGroup(output.orderKeys(), types, sample, groupIds);

        List<Integer> hotGroups = new ArrayList<>();
        List<Integer> firstRanges = new ArrayList<>(List.of(0));
        List<Integer> boundRows = new ArrayList<>();
        IntPredicate isFrequent = size -> (long) size * output.rangeCount() >= 2L * sample.rowCount()
                || output.partitionKeys().isEmpty();
        long frequentRowCount = Arrays.stream(groupSizes).filter(isFrequent).sum();
        long assignedRowCount = 0;
        for (int group = 0, start = 0; group < groupSizes.length; start += groupSizes[group++]) {
            long size = groupSizes[group];
            if (isFrequent.test(groupSizes[group])) {
                // No range stays unused, since a morsel waits for the spool even for an empty one.
                assignedRowCount += size;
                int rangeCount = frequentRowCount == 0
                        ? 0
                        : (int) (assignedRowCount * output.rangeCount() / frequentRowCount) - firstRanges.getLast();
                for (int range = 1; range <= rangeCount; range++) {
                    boundRows.add(sortedRows[start + (int) Math.min(size - 1, range * size / rangeCount)]);
                }
                hotGroups.add(group);
                firstRanges.add(firstRanges.getLast() + Math.max(1, rangeCount));
            }
        }
        return new Layout(
                groups.getKeys().gather(Ints.toArray(hotGroups), hotGroups.size()),
                firstRanges,
                sample.gather(Ints.toArray(boundRows), boundRows.size()));
    }

    private static Batch selectRows(Batch sample, List<Type> types, StageOutput.@Nullable HashSelection selection) {
        if (selection == null) {
            return sample;
        }
        int[] buckets = new int[sample.rowCount()];
        new HashPartitioner(selection.hash(), types).assignPartitions(sample, buckets);
        Set<Integer> selected = Set.copyOf(selection.partitions());
        int[] rows = IntStream.range(0, buckets.length)
                .filter(row ->
                        selected.contains(buckets[row] >>> selection.hash().bucketBits()))
                .toArray();
        return sample.gather(rows, rows.length);
    }

    private static int[] sortByGroup(List<SortKey> orderKeys, List<Type> types, Batch sample, int[] groupIds) {
        RowOrder order = new RowOrder(
                Stream.concat(types.stream(), Stream.of(SimpleType.BIGINT)).toList(),
                Stream.concat(Stream.of(new SortKey(types.size(), true, false)), orderKeys.stream())
                        .toList());
        LongVector groups = new LongVector(
                groupIds.length, Arrays.stream(groupIds).asLongStream().toArray(), null);
        return new RowSorter(order, ThreadControl::yieldIfNeeded).sort(sample.appendColumns(groups));
    }

    @Override
    public int getPartitionCount() {
        return output.getPartitionCount();
    }

    @Override
    public void assignPartitions(Batch batch, int[] partitions) {
        int rowCount = batch.rowCount();
        candidateRows = Buffers.ensureLength(candidateRows, rowCount);
        int candidateCount = rowCount;
        if (keyColumns.length == 0) {
            Buffers.fillSequence(candidateRows, 0, rowCount);
        } else {
            candidateCount = assignHashPartitions(batch, partitions);
        }
        Batch candidates = gatherer.select(batch, candidateRows, candidateCount);
        keyIndexes = Buffers.ensureLength(keyIndexes, candidateCount);
        hotKeys.findEntries(candidates.selectColumns(keyColumns), keyIndexes);
        ranges.loadPrefixes(candidates);
        for (int row = 0; row < candidateCount; row++) {
            int key = keyIndexes[row];
            if (key >= 0) {
                partitions[candidateRows[row]] =
                        ranges.findPartition(candidates, row, firstRanges[key], firstRanges[key + 1] - 1);
            }
        }
    }

    /** Hashes every row, lists those that may have a hot key in {@code candidateRows}, and returns their count. */
    private int assignHashPartitions(Batch batch, int[] partitions) {
        hashes = Buffers.ensureLength(hashes, batch.rowCount());
        ValueHasher.hashRows(keyTypes, batch.selectColumns(keyColumns), hashes);
        int candidateCount = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            // The rows may come from few hash partitions, in which the top bits of the hashes are equal.
            int hash = (int) hashes[row];
            partitions[row] = output.rangeCount()
                    + (int) ((Integer.toUnsignedLong(hash) * output.hashPartitionCount()) >>> Integer.SIZE);
            candidateRows[candidateCount] = row;
            candidateCount += hotHashFlags[hash & (HOT_HASH_COUNT - 1)];
        }
        return candidateCount;
    }
}
