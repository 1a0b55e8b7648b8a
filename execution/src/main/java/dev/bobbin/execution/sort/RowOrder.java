package dev.bobbin.execution.sort;

import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** An order of rows that have the column types {@code types}. */
public record RowOrder(List<Type> types, List<SortKey> keys) {
    int[] getKeyColumns() {
        return keys.stream().mapToInt(SortKey::column).toArray();
    }

    /** Returns the same order for rows that consist of {@link #getKeyColumns}. */
    RowOrder selectKeys() {
        return new RowOrder(
                keys.stream().map(key -> types.get(key.column())).toList(),
                IntStream.range(0, keys.size())
                        .mapToObj(index -> new SortKey(
                                index,
                                keys.get(index).ascending(),
                                keys.get(index).nullsFirst()))
                        .toList());
    }

    public int compare(Batch left, int leftRow, Batch right, int rightRow) {
        return compareFromKey(0, left, leftRow, right, rightRow);
    }

    int compareFromKey(int firstKeyIndex, Batch left, int leftRow, Batch right, int rightRow) {
        for (int i = firstKeyIndex; i < keys.size(); i++) {
            SortKey key = keys.get(i);
            int column = key.column();
            int order =
                    compare(key, types.get(column), left.getColumn(column), leftRow, right.getColumn(column), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** Compares two values by the direction and the null order of {@code key}. With nulls first, NaN and nested nulls are least. */
    public static int compare(SortKey key, Type type, Vector left, int leftRow, Vector right, int rightRow) {
        int order = ValueOrder.compare(type, left, leftRow, right, rightRow, key.nullsFirst());
        boolean hasNull = left.isNull(leftRow) || right.isNull(rightRow);
        return hasNull || key.ascending() ? order : -order;
    }

    /** Returns whether equal prefixes, other than {@code Long.MIN_VALUE} and {@code Long.MAX_VALUE}, imply equal values. */
    public static boolean hasExactPrefixes(Type type) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE, BOOLEAN -> true;
            case INT128 ->
                !(type instanceof TimestampType timestamp)
                        || timestamp.precision() <= TimestampType.MAX_SHORT_PRECISION;
            default -> false;
        };
    }

    /** Writes a number for each row, such that a smaller number implies an earlier row. Equal numbers imply nothing. */
    public void encodePrefixes(Batch batch, long[] prefixes) {
        if (keys.isEmpty()) {
            Arrays.fill(prefixes, 0, batch.rowCount(), 0);
            return;
        }
        SortKey key = keys.getFirst();
        new KeyNormalizer(key, types.get(key.column()), batch.getColumn(key.column())).encodePrefixes(prefixes);
    }
}
