package dev.bobbin.core.vector;

import static dev.bobbin.core.vector.Simd.INTS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** Selects rows by an array of booleans, without a branch. */
public final class BooleanSelections {
    private BooleanSelections() {}

    /**
     * Copies each of {@code values[0..count)} whose flag equals {@code expected} to {@code target}, and returns their count.
     * {@code target} has a length of at least {@code count}, and may be {@code values}.
     */
    public static int copyFlagged(int[] values, boolean[] flags, boolean expected, int count, int[] target) {
        VectorMask<Integer> inversion = INTS.maskAll(!expected);
        int copiedCount = 0;
        int index = 0;
        for (int bound = Simd.getLoopBound(count); index < bound; index += INTS.length()) {
            VectorMask<Integer> selected =
                    VectorMask.fromArray(INTS, flags, index).xor(inversion);
            IntVector.fromArray(INTS, values, index).compress(selected).intoArray(target, copiedCount);
            copiedCount += selected.trueCount();
        }
        for (; index < count; index++) {
            target[copiedCount] = values[index];
            copiedCount += Buffers.toInt(flags[index]) ^ Buffers.toInt(!expected);
        }
        return copiedCount;
    }
}
