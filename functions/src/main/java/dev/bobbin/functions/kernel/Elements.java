package dev.bobbin.functions.kernel;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A range of a vector: the elements of one array, or the keys or values of one map. Indexes start at 0. */
public record Elements(Type type, Vector vector, int start, int size) {
    public static Elements of(Type elementType, ArrayVector arrays, int row) {
        return new Elements(elementType, arrays.elements(), arrays.starts()[row], arrays.lengths()[row]);
    }

    public boolean isNull(int index) {
        return vector instanceof FlatVector flat ? flat.isNull(start + index) : vector.isNull(start + index);
    }

    /** Returns the row of {@code vector().getBase()} that holds an element. */
    public int getBaseRow(int index) {
        return vector instanceof FlatVector ? start + index : vector.getBaseRow(start + index);
    }

    /** The type tests here, in {@link #isNull} and in {@link #getBaseRow} spare a flat vector the virtual calls. */
    private FlatVector getBase() {
        return vector instanceof FlatVector flat ? flat : vector.getBase();
    }

    /** Returns the values of {@code vector} if it is a flat vector of longs without nulls. */
    public long @Nullable [] findNonNullLongs() {
        return vector instanceof LongVector longs && !longs.mayHaveNulls() ? longs.values() : null;
    }

    public boolean getBoolean(int index) {
        return ((BooleanVector) getBase()).values()[getBaseRow(index)];
    }

    public boolean hasNull() {
        for (int index = 0; vector.mayHaveNulls() && index < size; index++) {
            if (isNull(index)) {
                return true;
            }
        }
        return false;
    }

    public boolean isTrue(int index) {
        return !isNull(index) && getBoolean(index);
    }

    public @Nullable Boolean getTernary(int index) {
        return isNull(index) ? null : getBoolean(index);
    }

    public Slice getSlice(int index) {
        BytesVector bytes = (BytesVector) getBase();
        int row = getBaseRow(index);
        return Slices.wrappedBuffer(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
    }

    public long getLong(int index) {
        return ((LongVector) getBase()).values()[getBaseRow(index)];
    }

    public double getDouble(int index) {
        return ((DoubleVector) getBase()).values()[getBaseRow(index)];
    }

    /** Returns whether a non-null element is NaN. */
    public boolean isNan(int index) {
        return type == SimpleType.NUMBER
                ? getBase() instanceof BytesVector bytes
                        && Numbers.isNan(bytes.data(), bytes.starts()[getBaseRow(index)])
                : Types.isFloatingPoint(type) && Double.isNaN(getDouble(index));
    }

    public String getString(int index) {
        return ((BytesVector) getBase()).getString(getBaseRow(index));
    }

    public Elements getArray(int index) {
        return of(((ArrayType) type).elementType(), (ArrayVector) getBase(), getBaseRow(index));
    }

    public Elements getMapKeys(int index) {
        return of(((MapType) type).keyType(), ((MapVector) getBase()).keys(), getBaseRow(index));
    }

    public Elements getMapValues(int index) {
        return of(((MapType) type).valueType(), ((MapVector) getBase()).values(), getBaseRow(index));
    }

    /** Returns one field of an element that is a row, as a sequence of one element. */
    public Elements getField(int index, int field) {
        return new Elements(
                ((RowType) type).fields().get(field).type(),
                ((RowVector) getBase()).fields().get(field),
                getBaseRow(index),
                1);
    }

    /** Returns one field of all elements, which are rows in a flat vector. */
    public Elements getFields(int field) {
        return new Elements(
                ((RowType) type).fields().get(field).type(),
                ((RowVector) vector).fields().get(field),
                start,
                size);
    }

    /** Returns the indexes of the elements in a stable order. The sort tolerates an inconsistent comparator. */
    public int[] sortIndexes(IntComparator comparator) {
        int[] indexes = new int[size];
        for (int index = 0; index < size; index++) {
            indexes[index] = index;
        }
        IntArrays.mergeSort(indexes, comparator);
        return indexes;
    }

    public Elements getRange(int offset, int count) {
        return new Elements(type, vector, start + offset, count);
    }

    /** Compares two elements in the order of {@link ValueOrder}. */
    public int compare(int index, Elements other, int otherIndex) {
        if (vector instanceof LongVector left
                && other.vector instanceof LongVector right
                && !left.mayHaveNulls()
                && !right.mayHaveNulls()) {
            return Long.compare(left.values()[start + index], right.values()[other.start + otherIndex]);
        }
        return ValueOrder.compare(type, vector, start + index, other.vector, other.start + otherIndex);
    }

    /** Returns the index of the first element that is not distinct from an element of {@code other}, or -1. */
    public int indexOf(Elements other, int otherIndex) {
        WorkCounter.yieldBeforeLongLoop(size);
        if (vector instanceof LongVector longs && !other.isNull(otherIndex)) {
            long[] values = longs.values();
            long target = other.getLong(otherIndex);
            for (int row = start; row < start + size; row++) {
                if (values[row] == target && !longs.isNull(row)) {
                    return row - start;
                }
            }
            return -1;
        }
        for (int index = 0; index < size; index++) {
            if (isNotDistinct(type, vector, start + index, other.vector, other.start + otherIndex)) {
                return index;
            }
        }
        return -1;
    }

    /** Like {@link ValueOrder#isNotDistinct}, with short paths for flat numbers and text. */
    public static boolean isNotDistinct(Type type, Vector left, int leftRow, Vector right, int rightRow) {
        if (left instanceof LongVector first
                && right instanceof LongVector second
                && !first.isNull(leftRow)
                && !second.isNull(rightRow)) {
            return first.values()[leftRow] == second.values()[rightRow];
        }
        if (left instanceof BytesVector first
                && right instanceof BytesVector second
                && !first.isNull(leftRow)
                && !second.isNull(rightRow)) {
            int length = first.lengths()[leftRow];
            int firstStart = first.starts()[leftRow];
            int secondStart = second.starts()[rightRow];
            return length == second.lengths()[rightRow]
                    && Arrays.equals(
                            first.data(),
                            firstStart,
                            firstStart + length,
                            second.data(),
                            secondStart,
                            secondStart + length);
        }
        return ValueOrder.isNotDistinct(type, left, leftRow, right, rightRow);
    }

    /** Returns whether {@code other} is the same range of the same vector, as the rows of a constant are. */
    public boolean isSameRange(@Nullable Elements other) {
        return other != null && vector == other.vector && start == other.start && size == other.size;
    }
}
