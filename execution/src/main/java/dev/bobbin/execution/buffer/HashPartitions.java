package dev.bobbin.execution.buffer;

import dev.bobbin.core.buffer.PartitionBuffer;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.PartitionHasher;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.OperatorContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides rows by the hash of their keys, so that each partition fits in the cache or at least in memory. The first
 * rows stay in memory, in a share of their own, and only the excess is spilled. Each partition keeps the row order.
 */
public final class HashPartitions {
    private static final int MIN_PARTITION_BITS = 4;
    private static final int MAX_PARTITION_BITS = 8;

    /** Task memory for each partition, so that spilled blocks have a useful size. */
    private static final long MIN_BYTES_PER_PARTITION = 1 << 19;

    private static final long TARGET_RANGE_ROW_COUNT = 1 << 14;
    private static final int MIN_RANGE_COUNT = 8;
    private static final double MAX_DIVISIBLE_FRACTION = 0.9;
    private static final double FIRST_ROWS_MEMORY_FRACTION = 0.8;

    /** Once the first rows are a smaller part of the input, their memory is better used as a buffer for large blocks. */
    private static final double MIN_FIRST_ROWS_FRACTION = 0.2;

    private final int[] keyColumns;
    private final List<Type> keyTypes;
    private final int depth;
    private final int partitionBits;
    private final int partitionCount;
    private final OperatorContext memory;
    private final List<Type> types;
    private final long[] spilledRowCounts;

    /** The rows that arrived until memory was nearly full. They precede those of {@code spilled} and then {@code lastRows}. */
    private final PartitionBuffer firstRows;

    private @Nullable SpilledPartitions spilled;
    private @Nullable PartitionBuffer lastRows;
    private long rowCount;
    private final PartitionHasher hasher = new PartitionHasher();
    private long[] hashes = new long[0];
    private int[] rowPartitions = new int[0];

    /** Each {@code depth} has its own hash function, which is also independent of the exchange's and the tables'. */
    public HashPartitions(List<Type> types, int[] keyColumns, int depth, OperatorContext context) {
        this.keyColumns = keyColumns;
        this.depth = depth;
        keyTypes = Arrays.stream(keyColumns).mapToObj(types::get).toList();
        this.types = types;
        // The count is the same for both sides of a join.
        long maxPartitionCount = context.getMorsel().getMemoryLimitBytes() / MIN_BYTES_PER_PARTITION;
        partitionBits = Math.clamp(
                Long.SIZE - 1 - Long.numberOfLeadingZeros(maxPartitionCount), MIN_PARTITION_BITS, MAX_PARTITION_BITS);
        memory = context.createMemoryHolder();
        partitionCount = 1 << partitionBits;
        spilledRowCounts = new long[partitionCount];
        firstRows = new PartitionBuffer(types, partitionCount, memory.getAvailableBytes());
    }

    /**
     * Divides {@code input} until each part has at most {@code maxRowCount} rows and fits in memory, or is mostly one key,
     * and returns the concatenation of what {@code function} returns for the parts.
     */
    public static BatchSource divide(
            BatchSource input,
            List<Type> types,
            int[] keyColumns,
            int maxRowCount,
            OperatorContext context,
            UnaryOperator<BatchSource> function) {
        return new Division(types, keyColumns, maxRowCount, context, function).divide(input, 0);
    }

    private record Division(
            List<Type> types,
            int[] keyColumns,
            int maxRowCount,
            OperatorContext context,
            UnaryOperator<BatchSource> function) {
        BatchSource divide(BatchSource input, int depth) {
            RowBuffer head = new RowBuffer(types, context);
            long maxBytes = context.getAvailableBytes() / 4;
            for (Batch batch = input.next(); batch != null; batch = input.next()) {
                if (head.getRowCount() > maxRowCount || head.getMemoryBytes() > maxBytes) {
                    HashPartitions partitions = new HashPartitions(types, keyColumns, depth, context);
                    Sources.drain(head.readAndDelete(), partitions::append);
                    partitions.appendAll(Sources.prepend(batch, input));
                    return partitions.processEach(range -> partitions.needsDivision(range, maxRowCount)
                            ? divide(partitions.take(range), depth + 1)
                            : function.apply(partitions.take(range)));
                }
                head.append(batch);
            }
            input.close();
            return function.apply(head.readAndDelete());
        }
    }

    /** Appends the last rows. */
    public void appendAll(BatchSource source) {
        Sources.drain(source, this::append);
    }

    public void append(Batch batch) {
        memory.yieldIfNeeded();
        rowCount += batch.rowCount();
        assignPartitions(batch);
        (lastRows == null ? firstRows : lastRows).add(batch, rowPartitions);
        updateMemory();
        if (lastRows == null
                && (firstRows.getSizeBytes() > FIRST_ROWS_MEMORY_FRACTION * memory.getAvailableBytes()
                        || firstRows.getRowCount() >= PartitionBuffer.MAX_ROW_COUNT)) {
            lastRows = new PartitionBuffer(
                    types, partitionCount, (long) ((1 - FIRST_ROWS_MEMORY_FRACTION) * memory.getAvailableBytes()));
        }
        if (lastRows != null && (memory.isOverLimit() || lastRows.getRowCount() >= PartitionBuffer.MAX_ROW_COUNT)) {
            spill(lastRows, false);
            if (firstRows.getRowCount() < MIN_FIRST_ROWS_FRACTION * rowCount
                    || firstRows.getSizeBytes() > (1 + FIRST_ROWS_MEMORY_FRACTION) / 2 * memory.getAvailableBytes()) {
                spill(firstRows, true);
            }
        }
    }

    private void updateMemory() {
        memory.setUsedBytes(firstRows.getSizeBytes() + (lastRows == null ? 0 : lastRows.getSizeBytes()));
    }

    private void spill(PartitionBuffer buffer, boolean prepends) {
        if (spilled == null) {
            spilled = new SpilledPartitions(types, partitionCount, memory);
        }
        Arrays.setAll(spilledRowCounts, partition -> spilledRowCounts[partition] + buffer.getRowCount(partition));
        spilled.moveRows(buffer, prepends);
        updateMemory();
    }

    private void assignPartitions(Batch batch) {
        int count = batch.rowCount();
        hashes = Buffers.ensureLength(hashes, count);
        rowPartitions = Buffers.ensureLength(rowPartitions, count);
        long[] rowHashes = hashes;
        int[] partitions = rowPartitions;
        hasher.hashRows(keyTypes, batch.selectColumns(keyColumns), rowHashes);
        long multiplier = ValueHasher.hashLong(depth + 1L) | 1;
        int shift = Long.SIZE - partitionBits;
        for (int row = 0; row < count; row++) {
            partitions[row] = (int) ((rowHashes[row] * multiplier) >>> shift);
        }
    }

    /** The partitions {@code [start, end)}, which are processed together. */
    public record Range(int start, int end) {}

    public long getRowCount(Range range) {
        return IntStream.range(range.start(), range.end())
                        .mapToLong(partition -> spilledRowCounts[partition])
                        .sum()
                + countRows(firstRows, range)
                + countRows(lastRows, range);
    }

    private static int countRows(@Nullable PartitionBuffer buffer, Range range) {
        return buffer == null
                ? 0
                : IntStream.range(range.start(), range.end())
                        .map(buffer::getRowCount)
                        .sum();
    }

    /** Returns false for a range with nearly all rows. It is mostly one key, which partitioning again would only copy. */
    public boolean isDivisible(Range range) {
        return getRowCount(range) < MAX_DIVISIBLE_FRACTION * rowCount;
    }

    /** A range that is not much larger than the cache is not worth another copy. */
    private boolean needsDivision(Range range, int maxRowCount) {
        return isDivisible(range) && (getRowCount(range) > 4L * maxRowCount || spilled != null);
    }

    /** Returns the rows of a range. Ranges are taken in ascending order, and closing the last frees all of them. */
    public BatchSource take(Range range) {
        SpilledPartitions file = spilled;
        List<BatchSource> parts = List.of(
                read(firstRows, range),
                file == null
                        ? Sources.empty()
                        : Sources.concatenate(range.end() - range.start(), index -> file.read(range.start() + index)),
                read(lastRows, range));
        BatchSource rows = Sources.concatenate(parts.size(), parts::get);
        return range.end() == partitionCount ? Sources.runAfter(rows, this::release) : rows;
    }

    private static BatchSource read(@Nullable PartitionBuffer buffer, Range range) {
        if (buffer == null) {
            return Sources.empty();
        }
        PartitionBuffer.Reader reader = buffer.openReader(range.start());
        return Sources.readRanges(
                countRows(buffer, range),
                buffer.getBatchRowCount(Batch.TARGET_ROW_COUNT),
                (_, count) -> reader.readNext(count));
    }

    private void release() {
        firstRows.clear();
        if (lastRows != null) {
            lastRows.clear();
        }
        if (spilled != null) {
            spilled.delete();
        }
        memory.finish();
    }

    /** Returns the concatenation of what {@code function} returns for consecutive ranges, each of which it takes. */
    public BatchSource processEach(Function<Range, BatchSource> function) {
        int rangeLength = lastRows != null
                ? 1
                : Integer.highestOneBit(Math.clamp(
                        TARGET_RANGE_ROW_COUNT * partitionCount / (rowCount + 1), 1, partitionCount / MIN_RANGE_COUNT));
        return Sources.concatenate(
                partitionCount / rangeLength,
                index -> function.apply(new Range(index * rangeLength, (index + 1) * rangeLength)));
    }
}
