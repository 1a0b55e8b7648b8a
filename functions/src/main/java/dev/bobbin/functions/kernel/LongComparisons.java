package dev.bobbin.functions.kernel;

import static dev.bobbin.core.vector.Simd.LONGS;

import dev.bobbin.core.vector.Simd;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** Compares arrays of longs without a branch. Each method writes {@code results[0..count)}. */
public final class LongComparisons {
    private LongComparisons() {}

    /** Bits 0, 1 and 2 of {@code outcomes} are the results for less, equal and greater. */
    public static void compare(long[] left, long[] right, int count, int outcomes, boolean[] results) {
        VectorMask<Long> ifLess = LONGS.maskAll((outcomes & 1) != 0);
        VectorMask<Long> ifEqual = LONGS.maskAll((outcomes & 2) != 0);
        VectorMask<Long> ifGreater = LONGS.maskAll((outcomes & 4) != 0);
        int row = 0;
        for (int bound = Simd.getLoopBound(count); row < bound; row += LONGS.length()) {
            LongVector first = LongVector.fromArray(LONGS, left, row);
            LongVector second = LongVector.fromArray(LONGS, right, row);
            first.lt(second)
                    .and(ifLess)
                    .or(first.eq(second).and(ifEqual))
                    .or(second.lt(first).and(ifGreater))
                    .intoArray(results, row);
        }
        for (; row < count; row++) {
            long difference = left[row] - right[row];
            int less = Integers.countLess(left[row], right[row]);
            int unequal = (int) ((difference | -difference) >>> 63);
            results[row] = (outcomes >> (1 + unequal - 2 * less) & 1) != 0;
        }
    }
}
