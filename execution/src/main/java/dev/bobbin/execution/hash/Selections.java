package dev.bobbin.execution.hash;

import static dev.bobbin.core.vector.Simd.INTS;

import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.Simd;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Branch-free selections of rows. Each writes ascending row numbers to {@code rows} and returns their count. */
public final class Selections {
    private Selections() {}

    public static int selectNonNegative(int[] values, int count, int[] rows) {
        return selectBySign(values, -1, count, rows);
    }

    public static int selectNegative(int[] values, int count, int[] rows) {
        return selectBySign(values, 0, count, rows);
    }

    /** Selects the rows in which {@code values[row] ^ inversion} is negative. {@code rows} may be {@code values}. */
    private static int selectBySign(int[] values, int inversion, int count, int[] rows) {
        int selectedCount = 0;
        int row = 0;
        for (int bound = Simd.getLoopBound(count); row < bound; row += INTS.length()) {
            VectorMask<Integer> selected = IntVector.fromArray(INTS, values, row)
                    .lanewise(VectorOperators.XOR, inversion)
                    .lt(0);
            Simd.LANE_INDEXES.add(row).compress(selected).intoArray(rows, selectedCount);
            selectedCount += selected.trueCount();
        }
        for (; row < count; row++) {
            int value = values[row];
            rows[selectedCount] = row;
            selectedCount += (value ^ inversion) >>> 31;
        }
        return selectedCount;
    }

    /** Selects the rows whose flag, which is 0 or 1, equals {@code expected}. */
    public static int selectFlagged(byte[] flags, int count, boolean expected, int[] rows) {
        int inversion = expected ? 0 : 1;
        int selectedCount = 0;
        for (int row = 0; row < count; row++) {
            rows[selectedCount] = row;
            selectedCount += flags[row] ^ inversion;
        }
        return selectedCount;
    }

    public static int selectTrue(BooleanVector vector, int[] rows) {
        boolean[] values = vector.values();
        boolean[] nulls = vector.nulls();
        int selectedCount = 0;
        for (int row = 0; row < vector.size(); row++) {
            rows[selectedCount] = row;
            selectedCount += Buffers.toInt(values[row]) & (nulls == null ? 1 : 1 - Buffers.toInt(nulls[row]));
        }
        return selectedCount;
    }

    /** Moves the non-negative {@code values} to the front, writes their rows, and returns their count. */
    public static int compactNonNegative(int[] values, int rowCount, int[] rows) {
        int count = 0;
        int row = 0;
        for (int bound = Simd.getLoopBound(rowCount); row < bound; row += INTS.length()) {
            IntVector lanes = IntVector.fromArray(INTS, values, row);
            VectorMask<Integer> selected = lanes.compare(VectorOperators.GE, 0);
            lanes.compress(selected).intoArray(values, count);
            Simd.LANE_INDEXES.add(row).compress(selected).intoArray(rows, count);
            count += selected.trueCount();
        }
        for (; row < rowCount; row++) {
            int value = values[row];
            values[count] = value;
            rows[count] = row;
            count += ~value >>> 31;
        }
        return count;
    }
}
