package dev.bobbin.execution.window;

import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.Value;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The statistics of one non-empty range of a window partition.
 *
 * @param peerGroupCount 0 unless a call needs it
 * @param columns for each input column; empty statistics unless a call needs them
 */
record RangeSummary(int range, long rowCount, long peerGroupCount, List<ColumnSummary> columns) {
    private static final int HEADER_LENGTH = 3;
    private static final int COLUMN_LENGTH = 5;

    /**
     * The statistics of one column.
     *
     * @param offsets the values of an offset column
     * @param prefixes the order prefixes of a column that is the sort key or a RANGE bound
     */
    record ColumnSummary(long nonNullCount, LongRange offsets, LongRange prefixes) {
        static final ColumnSummary EMPTY = new ColumnSummary(0, LongRange.EMPTY, LongRange.EMPTY);

        ColumnSummary merge(ColumnSummary other) {
            return new ColumnSummary(
                    nonNullCount + other.nonNullCount, offsets.span(other.offsets), prefixes.span(other.prefixes));
        }
    }

    Value encode() {
        Stream<Long> columnValues = columns.stream()
                .flatMap(column -> Stream.of(
                        column.nonNullCount(),
                        column.offsets().minimum(),
                        column.offsets().maximum(),
                        column.prefixes().minimum(),
                        column.prefixes().maximum()));
        return new Value.ArrayValue(
                Stream.concat(LongStream.of(range, rowCount, peerGroupCount).boxed(), columnValues)
                        .<Value>map(number -> Value.of(number.longValue()))
                        .toList());
    }

    static RangeSummary decode(Value encoded) {
        long[] values = ((Value.ArrayValue) encoded)
                .elements().stream()
                        .mapToLong(value -> ((Value.LongValue) value).value())
                        .toArray();
        return new RangeSummary(
                (int) values[0],
                values[1],
                values[2],
                IntStream.iterate(HEADER_LENGTH, index -> index < values.length, index -> index + COLUMN_LENGTH)
                        .mapToObj(index -> new ColumnSummary(
                                values[index],
                                new LongRange(values[index + 1], values[index + 2]),
                                new LongRange(values[index + 3], values[index + 4])))
                        .toList());
    }
}
