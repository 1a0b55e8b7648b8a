package dev.bobbin.connectors.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column whose value is a function of the row index alone. */
record GeneratedColumn(Column column, Kernel kernel) {
    /** The result of a long or code function that stands for NULL. */
    static final int NULL = Integer.MIN_VALUE;

    interface Kernel {
        Vector generate(long[] rowIndexes, int count);
    }

    /** Crockford's base 32 digits, which start with the decimal ones. */
    private static final byte[] DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(UTF_8);

    static GeneratedColumn ofLongs(String name, Type type, LongUnaryOperator function) {
        return new GeneratedColumn(new Column(name, type), (rowIndexes, count) -> {
            long[] values = applyAll(function, rowIndexes, count);
            return new LongVector(count, values, extractNulls(values));
        });
    }

    static GeneratedColumn ofDoubles(String name, LongToDoubleFunction function) {
        return new GeneratedColumn(new Column(name, SimpleType.DOUBLE), (rowIndexes, count) -> {
            double[] values = new double[count];
            Arrays.setAll(values, i -> function.applyAsDouble(rowIndexes[i]));
            return new DoubleVector(count, values, null);
        });
    }

    static GeneratedColumn ofBooleans(String name, LongPredicate predicate) {
        return new GeneratedColumn(new Column(name, SimpleType.BOOLEAN), (rowIndexes, count) -> {
            boolean[] values = new boolean[count];
            for (int i = 0; i < count; i++) {
                values[i] = predicate.test(rowIndexes[i]);
            }
            return new BooleanVector(count, values, null);
        });
    }

    /** Returns a text column whose value is the entry of {@code labels} at the index that {@code function} returns. */
    static GeneratedColumn ofLabels(String name, List<String> labels, LongToIntFunction function) {
        FlatVector dictionary =
                Vector.of(VarcharType.VARCHAR, labels.stream().map(Value::of).toList());
        FlatVector dictionaryWithNull = Vector.of(
                VarcharType.VARCHAR,
                Stream.<Value>concat(labels.stream().map(Value::of), Stream.of(Value.NULL))
                        .toList());
        return new GeneratedColumn(new Column(name, VarcharType.VARCHAR), (rowIndexes, count) -> {
            int[] ids = new int[count];
            boolean hasNull = false;
            for (int i = 0; i < count; i++) {
                int id = function.applyAsInt(rowIndexes[i]);
                hasNull |= id == NULL;
                ids[i] = id == NULL ? labels.size() : id;
            }
            return new DictionaryVector(count, hasNull ? dictionaryWithNull : dictionary, ids);
        });
    }

    /** Returns a text column of {@code prefix} and a number with {@code digitCount} digits in base 10 or 32. */
    static GeneratedColumn ofIdentifiers(
            String name, String prefix, int digitCount, int radix, LongUnaryOperator function) {
        byte[] prefixBytes = prefix.getBytes(UTF_8);
        int length = prefixBytes.length + digitCount;
        return new GeneratedColumn(new Column(name, VarcharType.VARCHAR), (rowIndexes, count) -> {
            long[] numbers = applyAll(function, rowIndexes, count);
            boolean[] nulls = extractNulls(numbers);
            byte[] data = new byte[count * length];
            int[] starts = new int[count];
            int[] lengths = new int[count];
            for (int i = 0; i < count; i++) {
                starts[i] = i * length;
                lengths[i] = length;
                System.arraycopy(prefixBytes, 0, data, starts[i], prefixBytes.length);
                writeDigits(numbers[i], radix, data, starts[i] + prefixBytes.length, digitCount);
            }
            return new BytesVector(count, data, starts, lengths, nulls);
        });
    }

    private static void writeDigits(long number, int radix, byte[] data, int start, int digitCount) {
        long remainder = number;
        for (int position = start + digitCount - 1; position >= start; position--) {
            // Constant divisors compile to a shift or a multiplication.
            long quotient = radix == DIGITS.length ? remainder >>> 5 : remainder / 10;
            data[position] = DIGITS[(int) (remainder - quotient * radix)];
            remainder = quotient;
        }
    }

    private static long[] applyAll(LongUnaryOperator function, long[] rowIndexes, int count) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            values[i] = function.applyAsLong(rowIndexes[i]);
        }
        return values;
    }

    /** Replaces each {@link #NULL} with 0 and returns where they were, or null if there were none. */
    private static boolean @Nullable [] extractNulls(long[] values) {
        boolean[] nulls = null;
        for (int i = 0; i < values.length; i++) {
            if (values[i] == NULL) {
                nulls = nulls == null ? new boolean[values.length] : nulls;
                nulls[i] = true;
                values[i] = 0;
            }
        }
        return nulls;
    }
}
