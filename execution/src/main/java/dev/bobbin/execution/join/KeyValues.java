package dev.bobbin.execution.join;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Ternary;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Finds the key values for which {@code =} is never true. */
final class KeyValues {
    private KeyValues() {}

    /** Returns whether some row of {@code values} may be or contain a null or a NaN. */
    static boolean mayBeUnmatchable(Type type, Vector values) {
        return values.mayHaveNulls() || Types.hasNan(type) || isNested(values);
    }

    /** Sets {@code keyIds} to -1 for the unmatchable rows in {@code [from, to)}. */
    static void excludeUnmatchableRows(Type type, Vector values, int from, int to, int[] keyIds) {
        if (values instanceof FlatVector flat && !Types.hasNan(type) && !isNested(values)) {
            boolean[] nulls = flat.nulls();
            for (int row = from; nulls != null && row < to; row++) {
                keyIds[row] |= -(nulls[row] ? 1 : 0);
            }
            return;
        }
        Elements keys = new Elements(type, values, 0, values.size());
        for (int row = from; row < to; row++) {
            keyIds[row] = Boolean.TRUE.equals(Ternary.isEqual(keys, row, keys, row)) ? keyIds[row] : -1;
        }
    }

    /** Returns a mask for each row, in which bit {@code i} tells whether column {@code i} is or contains a null. */
    static int[] computeNullMasks(Batch batch) {
        int[] masks = new int[batch.rowCount()];
        for (int column = 0; column < batch.columns().length; column++) {
            Vector values = batch.getColumn(column);
            if (values.mayHaveNulls() || isNested(values)) {
                for (int row = 0; row < masks.length; row++) {
                    masks[row] |= containsNull(values, row) ? 1 << column : 0;
                }
            }
        }
        return masks;
    }

    static int[] selectMask(int[] masks, int mask) {
        int[] rows = new int[masks.length];
        int count = 0;
        for (int row = 0; row < masks.length; row++) {
            rows[count] = row;
            count += masks[row] == mask ? 1 : 0;
        }
        return Arrays.copyOf(rows, count);
    }

    private static boolean isNested(Vector values) {
        return values.getBase() instanceof ArrayVector
                || values.getBase() instanceof MapVector
                || values.getBase() instanceof RowVector;
    }

    private static boolean containsNull(Vector values, int row) {
        if (values.isNull(row)) {
            return true;
        }
        int baseRow = values.getBaseRow(row);
        return switch (values.getBase()) {
            case RowVector rows -> rows.fields().stream().anyMatch(field -> containsNull(field, baseRow));
            case MapVector maps -> containsNull(maps.values(), baseRow);
            case ArrayVector arrays ->
                IntStream.range(0, arrays.lengths()[baseRow])
                        .anyMatch(i -> containsNull(arrays.elements(), arrays.starts()[baseRow] + i));
            default -> false;
        };
    }
}
