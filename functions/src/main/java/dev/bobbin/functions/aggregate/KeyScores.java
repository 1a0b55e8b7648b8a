package dev.bobbin.functions.aggregate;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.ShortBytes;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorGatherer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps the keys of {@code min}, {@code max} and similar aggregates to longs, such that the key with the greater score is
 * chosen. Most rows are then rejected without a comparison with the stored key.
 */
final class KeyScores {
    private final Type type;
    private final long orderMask;
    private final VectorGatherer gatherer = new VectorGatherer();
    /** Scores the first element of an array, or the first field of a row. */
    private final @Nullable KeyScores componentScorer;

    private long[] scores = new long[0];

    KeyScores(Type type, boolean maximum) {
        this.type = type;
        orderMask = maximum ? 0 : -1;
        componentScorer = switch (type) {
            case ArrayType array -> new KeyScores(array.elementType(), maximum);
            case RowType row -> new KeyScores(row.getFieldTypes().getFirst(), maximum);
            default -> null;
        };
    }

    /** Returns whether keys with equal scores tie. */
    boolean isExact() {
        return type.getRepresentation() == Representation.LONG || type.getRepresentation() == Representation.BOOLEAN;
    }

    /** Returns an upper bound of the scores of the non-null {@code keys}. It is tight only for decimals without high words. */
    long computeScoreBound(Vector keys) {
        if (!(type instanceof DecimalType && keys instanceof Int128Vector decimals && decimals.high() == null)) {
            return Long.MAX_VALUE;
        }
        LongRange range = LongRange.of(new LongVector(decimals.size(), decimals.low(), decimals.nulls()));
        long extreme = orderMask == 0 ? range.maximum() : range.minimum();
        return scoreWords(extreme >> 63, extreme) ^ orderMask;
    }

    /** Returns a score for each non-null key, valid until the next call. */
    long[] computeScores(Vector keys) {
        int size = keys.size();
        scores = Buffers.ensureLength(scores, size);
        long[] result = scores;
        switch (gatherer.flatten(keys)) {
            case LongVector longs -> {
                for (int row = 0; row < size; row++) {
                    result[row] = longs.values()[row] ^ orderMask;
                }
            }
            case BooleanVector booleans -> {
                for (int row = 0; row < size; row++) {
                    result[row] = (booleans.values()[row] ? 1 : 0) ^ orderMask;
                }
            }
            case DoubleVector doubles -> {
                for (int row = 0; row < size; row++) {
                    result[row] = scoreDouble(doubles.values()[row]);
                }
            }
            case Int128Vector wide -> {
                for (int row = 0; row < size; row++) {
                    result[row] = scoreWords(wide.getHigh(row), wide.low()[row]) ^ orderMask;
                }
            }
            case BytesVector text
            when !(type instanceof CharType) -> {
                for (int row = 0; row < size; row++) {
                    long word = ShortBytes.readWord(text.data(), text.starts()[row], text.lengths()[row]);
                    result[row] = Long.reverseBytes(word) ^ Long.MIN_VALUE ^ orderMask;
                }
            }
            case ArrayVector arrays -> scoreArrays(arrays, result);
            case RowVector rows ->
                System.arraycopy(scoreComponents(rows.fields().getFirst()), 0, result, 0, size);
            default -> Arrays.fill(result, 0, size, 0);
        }
        return result;
    }

    private void scoreArrays(ArrayVector arrays, long[] result) {
        int[] firstRows = new int[arrays.size()];
        int count = 0;
        for (int row = 0; row < arrays.size(); row++) {
            firstRows[count] = arrays.starts()[row];
            count += hasElements(arrays, row) ? 1 : 0;
        }
        long[] firstScores = scoreComponents(arrays.elements().gather(firstRows, count));
        for (int row = 0, index = 0; row < arrays.size(); row++) {
            result[row] = hasElements(arrays, row) ? firstScores[index++] : Long.MIN_VALUE ^ orderMask;
        }
    }

    private static boolean hasElements(ArrayVector arrays, int row) {
        return !arrays.isNull(row) && arrays.lengths()[row] > 0;
    }

    /** A nested null has the lowest score. */
    private long[] scoreComponents(Vector components) {
        long[] result = requireNonNull(componentScorer).computeScores(components);
        for (int row = 0; components.mayHaveNulls() && row < components.size(); row++) {
            result[row] = components.isNull(row) ? Long.MIN_VALUE : result[row];
        }
        return result;
    }

    /** NaN has a lower score than every number. */
    private long scoreDouble(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return Double.isNaN(value) ? Long.MIN_VALUE : bits ^ (bits >> 63 >>> 1) ^ orderMask;
    }

    /** A decimal of up to 61 bits is its own score. A greater one has a greater score, from the bits of a double near it. */
    private long scoreWords(long high, long low) {
        if (!(type instanceof DecimalType)) {
            return high;
        }
        long sign = high >> 63;
        long magnitudeHigh = high ^ sign;
        long magnitudeLow = low ^ sign;
        if ((magnitudeHigh | magnitudeLow >>> 61) == 0) {
            return low;
        }
        double magnitude =
                (double) magnitudeHigh + (magnitudeHigh < 1L << 52 ? (double) (magnitudeLow >>> 11) * 0x1p-53 : 0);
        return Double.doubleToRawLongBits(magnitude) ^ sign;
    }
}
