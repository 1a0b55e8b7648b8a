package dev.bobbin.functions.expression;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.OutputArrays;
import dev.bobbin.functions.kernel.RowKernel;
import dev.bobbin.functions.kernel.Ternary;
import dev.bobbin.functions.kernel.ValueSet;
import dev.bobbin.functions.kernel.WorkCounter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The implementations of IN. */
final class InKernels {
    private static final int MAX_BITMAP_RANGE = 1 << 16;

    private static final int MAX_SCANNED_TEXT_COUNT = 8;

    private InKernels() {}

    /** Evaluates IN whose candidates are the arguments after the first. */
    static void compareWithArguments(Arguments in, Output out) {
        Elements value = in.getSingleton(0);
        out.writeTernary(Ternary.testAny(in.getCount() - 1, i -> Ternary.isEqual(value, 0, in.getSingleton(i + 1), 0)));
    }

    /** The fast path of {@link #compareWithArguments}, one candidate at a time. */
    static @Nullable FlatVector tryCompareLongArguments(FlatVector[] arguments, int size, boolean @Nullable [] nulls) {
        if (!(arguments[0] instanceof LongVector values)) {
            return null;
        }
        boolean[] found = new boolean[size];
        boolean[] unknown = new boolean[size];
        for (int index = 1; index < arguments.length; index++) {
            WorkCounter.yieldBeforeLongLoop(size);
            LongVector candidates = (LongVector) arguments[index];
            for (int row = 0; row < size; row++) {
                boolean hasNull = values.isNull(row) || candidates.isNull(row);
                found[row] |= !hasNull && values.values()[row] == candidates.values()[row];
                unknown[row] |= hasNull;
            }
        }
        for (int row = 0; row < size; row++) {
            unknown[row] &= !found[row];
        }
        return new BooleanVector(size, found, unknown);
    }

    /** Marks the rows whose value, the first of {@code operands}, is null or equals one of the other operands. */
    static boolean[] findDecidedRows(Type type, List<FlatVector> operands) {
        int size = operands.getFirst().size();
        Elements values = new Elements(type, operands.getFirst(), 0, size);
        boolean[] decided = new boolean[size];
        for (int row = 0; row < size; row++) {
            decided[row] = values.isNull(row);
        }
        for (FlatVector operand : operands.subList(1, operands.size())) {
            WorkCounter.yieldBeforeLongLoop(size);
            Elements candidates = new Elements(type, operand, 0, size);
            for (int row = 0; row < size; row++) {
                decided[row] = decided[row] || Boolean.TRUE.equals(Ternary.isEqual(values, row, candidates, row));
            }
        }
        return decided;
    }

    /** Returns the kernel of IN with constant {@code candidates}. */
    static Kernel create(BoundCall call, FlatVector candidates) {
        Type type = call.getType(0);
        Elements elements = new Elements(type, candidates, 0, candidates.size());
        if (type instanceof ArrayType || type instanceof MapType || type instanceof RowType) {
            return createContainerKernel(call, elements);
        }
        boolean hasNull = IntStream.range(0, elements.size()).anyMatch(elements::isNull);
        if (!hasNull && candidates instanceof LongVector longs) {
            long[] values =
                    Arrays.stream(longs.values(), 0, longs.size()).sorted().toArray();
            return createLongKernel(values);
        }
        if (!hasNull
                && !Types.hasNan(type)
                && candidates instanceof BytesVector texts
                && texts.size() <= MAX_SCANNED_TEXT_COUNT) {
            return createTextKernel(texts);
        }
        ValueSet set = ValueSet.of(elements);
        return new RowKernel(call, (in, out) -> {
            Elements value = in.getSingleton(0);
            boolean found = set.find(value, 0) >= 0 && !value.isNan(0);
            out.writeTernary((found || !hasNull) ? Boolean.valueOf(found) : null);
        });
    }

    /** A comparison is null only if one side contains a null, so all other pairs are matched by hash. */
    private static Kernel createContainerKernel(BoundCall call, Elements candidates) {
        ValueSet set = ValueSet.of(candidates);
        int[] allIndexes = IntStream.range(0, candidates.size()).toArray();
        int[] irregularIndexes = Arrays.stream(allIndexes)
                .filter(index -> !equalsItself(candidates, index))
                .toArray();
        return new RowKernel(call, (in, out) -> {
            Elements value = in.getSingleton(0);
            boolean regular = equalsItself(value, 0);
            if (regular && set.find(value, 0) >= 0) {
                out.writeBoolean(true);
            } else {
                int[] indexes = regular ? irregularIndexes : allIndexes;
                out.writeTernary(
                        Ternary.testAny(indexes.length, i -> Ternary.isEqual(value, 0, candidates, indexes[i])));
            }
        });
    }

    /** Returns false for a value that contains a null or a NaN. */
    private static boolean equalsItself(Elements values, int index) {
        return Boolean.TRUE.equals(Ternary.isEqual(values, index, values, index));
    }

    private static Kernel createTextKernel(BytesVector candidates) {
        byte[][] texts = IntStream.range(0, candidates.size())
                .mapToObj(candidates::getBytes)
                .toArray(byte[][]::new);
        OutputArrays buffers = new OutputArrays();
        return (arguments, size, nulls) -> {
            BytesVector values = (BytesVector) arguments[0];
            boolean[] results = buffers.getBooleans(size);
            for (int row = 0; row < size; row++) {
                int start = values.starts()[row];
                int length = values.lengths()[row];
                boolean found = false;
                for (byte[] text : texts) {
                    found |= length == text.length
                            && Arrays.equals(values.data(), start, start + length, text, 0, length);
                }
                results[row] = found;
            }
            return new BooleanVector(size, results, nulls);
        };
    }

    private static Kernel createLongKernel(long[] sortedValues) {
        OutputArrays buffers = new OutputArrays();
        long minimum = sortedValues[0];
        long range = sortedValues[sortedValues.length - 1] - minimum;
        if (Long.compareUnsigned(range, MAX_BITMAP_RANGE) >= 0) {
            long[] table = createHashTable(sortedValues);
            return (arguments, size, nulls) -> new BooleanVector(
                    size,
                    probeTable(table, minimum, ((LongVector) arguments[0]).values(), size, buffers.getBooleans(size)),
                    nulls);
        }
        boolean[] members = new boolean[(int) range + 2];
        for (long value : sortedValues) {
            members[(int) (value - minimum)] = true;
        }
        return (arguments, size, nulls) -> {
            long[] values = ((LongVector) arguments[0]).values();
            boolean[] results = buffers.getBooleans(size);
            for (int row = 0; row < size; row++) {
                long offset = values[row] - minimum;
                long outside = (offset | (range - offset)) >> 63;
                results[row] = members[(int) ((offset & ~outside) | ((range + 1) & outside))];
            }
            return new BooleanVector(size, results, nulls);
        };
    }

    /** Returns an open-addressing table in which the first value marks the empty slots. */
    private static long[] createHashTable(long[] values) {
        long[] table = new long[Integer.highestOneBit(values.length) * 16];
        Arrays.fill(table, values[0]);
        for (long value : values) {
            table[findSlot(table, values[0], value)] = value;
        }
        return table;
    }

    private static boolean[] probeTable(long[] table, long emptyMarker, long[] values, int size, boolean[] results) {
        for (int row = 0; row < size; row++) {
            results[row] = table[findSlot(table, emptyMarker, values[row])] == values[row];
        }
        return results;
    }

    private static int findSlot(long[] table, long emptyMarker, long value) {
        int slot = (int) ValueHasher.hashLong(value) & (table.length - 1);
        while (table[slot] != emptyMarker && table[slot] != value) {
            slot = (slot + 1) & (table.length - 1);
        }
        return slot;
    }
}
