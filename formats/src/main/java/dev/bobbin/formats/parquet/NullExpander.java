package dev.bobbin.formats.parquet;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.formats.parquet.encoding.ScratchArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Spreads dense non-null values over the rows of a vector with nulls, without a branch that depends on the data. */
final class NullExpander {
    private final Type type;
    private final ScratchArrays scratch = new ScratchArrays();
    private @Nullable FlatVector dictionaryWithNull;

    NullExpander(Type type) {
        this.type = type;
    }

    /** @param present 1 for each of {@code count} rows that has the next of {@code values}, and 0 for each null row */
    Vector expand(Vector values, int[] present, int count) {
        if (values.size() == count) {
            return keepDictionary(values);
        }
        if (values.size() == 0 || values.mayHaveNulls()) {
            // Converted values are null only for the type UNKNOWN, and then all are.
            return ConstantVector.of(type, Value.NULL, count);
        }
        // The loops read the next value for a null row too, so they must stop after the last non-null row.
        int end = count;
        while (present[end - 1] == 0) {
            end--;
        }
        if (values instanceof DictionaryVector encoded) {
            return expandIds(encoded, present, end, count);
        }
        boolean[] nulls = scratch.getBooleans(count);
        for (int row = 0; row < count; row++) {
            nulls[row] = present[row] == 0;
        }
        return switch (values) {
            case LongVector longs -> new LongVector(count, expandLongs(longs.values(), present, end, count), nulls);
            case BytesVector bytes -> expandBytes(bytes, present, end, count, nulls);
            default -> expandOther(values, present, end, count, nulls);
        };
    }

    /** Once a chunk has had a null, all its batches use the same extended dictionary, so cached results stay valid. */
    Vector keepDictionary(Vector values) {
        return dictionaryWithNull != null && values instanceof DictionaryVector encoded
                ? new DictionaryVector(encoded.size(), dictionaryWithNull, encoded.ids())
                : values;
    }

    private Vector expandIds(DictionaryVector encoded, int[] present, int end, int count) {
        int nullId = encoded.getBase().size();
        if (dictionaryWithNull == null) {
            VectorBuilder builder = VectorBuilder.create(type, nullId + 1);
            builder.appendAll(encoded.getBase());
            builder.appendNull();
            dictionaryWithNull = builder.build();
        }
        int[] source = encoded.ids();
        int[] ids = scratch.getInts(count);
        for (int row = 0, next = 0; row < end; row++) {
            int flag = present[row];
            ids[row] = nullId + ((source[next] - nullId) & -flag);
            next += flag;
        }
        Arrays.fill(ids, end, count, nullId);
        return new DictionaryVector(count, dictionaryWithNull, ids);
    }

    private long[] expandLongs(long[] source, int[] present, int end, int count) {
        long[] result = scratch.getLongs(count);
        for (int row = 0, next = 0; row < end; row++) {
            result[row] = source[next];
            next += present[row];
        }
        Arrays.fill(result, end, count, 0);
        return result;
    }

    private BytesVector expandBytes(BytesVector values, int[] present, int end, int count, boolean[] nulls) {
        int[] sourceStarts = values.starts();
        int[] sourceLengths = values.lengths();
        int[] starts = scratch.getInts(count);
        int[] lengths = scratch.getOtherInts(count);
        for (int row = 0, next = 0; row < end; row++) {
            int flag = present[row];
            starts[row] = sourceStarts[next];
            lengths[row] = sourceLengths[next];
            next += flag;
        }
        Arrays.fill(starts, end, count, 0);
        Arrays.fill(lengths, end, count, 0);
        return new BytesVector(count, values.data(), starts, lengths, nulls);
    }

    private FlatVector expandOther(Vector values, int[] present, int end, int count, boolean[] nulls) {
        int[] indexes = scratch.getInts(count);
        for (int row = 0, next = 0; row < end; row++) {
            indexes[row] = next;
            next += present[row];
        }
        Arrays.fill(indexes, end, count, 0);
        return switch (values.gather(indexes, count)) {
            case BooleanVector gathered -> new BooleanVector(count, gathered.values(), nulls);
            case DoubleVector gathered -> new DoubleVector(count, gathered.values(), nulls);
            case Int128Vector gathered -> new Int128Vector(count, gathered.high(), gathered.low(), nulls);
            default -> throw new IllegalArgumentException("Not a primitive type: " + type);
        };
    }
}
