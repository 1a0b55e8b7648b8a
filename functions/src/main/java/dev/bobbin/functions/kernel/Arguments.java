package dev.bobbin.functions.kernel;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.MapVector;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A cursor over the arguments of a {@link RowFunction}. Getters take the argument's index. */
public final class Arguments {
    private final BoundCall call;
    private final Type[] types;
    private FlatVector[] vectors = new FlatVector[0];
    private int row;
    private @Nullable Integer sessionZoneKey;

    Arguments(BoundCall call) {
        this.call = call;
        types = call.argumentTypes().toArray(Type[]::new);
    }

    void setVectors(FlatVector[] newVectors) {
        vectors = newVectors;
    }

    void setRow(int newRow) {
        row = newRow;
    }

    public BoundCall getCall() {
        return call;
    }

    public int getSessionZoneKey() {
        if (sessionZoneKey == null) {
            sessionZoneKey = call.getSessionZoneKey();
        }
        return sessionZoneKey;
    }

    public int getCount() {
        return vectors.length;
    }

    public int getRow() {
        return row;
    }

    public FlatVector getVector(int index) {
        return vectors[index];
    }

    public Type getType(int index) {
        return types[index];
    }

    public boolean isNull(int index) {
        return vectors[index].isNull(row);
    }

    public boolean getBoolean(int index) {
        return ((BooleanVector) vectors[index]).values()[row];
    }

    public long getLong(int index) {
        return ((LongVector) vectors[index]).values()[row];
    }

    /** Returns an optional argument. */
    public long getLong(int index, long defaultValue) {
        return index < vectors.length ? getLong(index) : defaultValue;
    }

    public double getDouble(int index) {
        return ((DoubleVector) vectors[index]).values()[row];
    }

    public long getHigh(int index) {
        return ((Int128Vector) vectors[index]).getHigh(row);
    }

    public long getLow(int index) {
        return ((Int128Vector) vectors[index]).low()[row];
    }

    /** Returns the unscaled value of a decimal, or {@link Decimals#WIDE}. */
    public long getUnscaled(int index) {
        if (vectors[index] instanceof Int128Vector words) {
            long low = words.low()[row];
            return words.getHigh(row) == low >> 63 ? low : Decimals.WIDE;
        }
        return getLong(index);
    }

    /** Returns a decimal or an integer. */
    public BigDecimal getDecimal(int index) {
        return Decimals.read(vectors[index], row, Decimals.getScale(getType(index)));
    }

    /** Returns a value of the type {@code number}. */
    public Number getNumber(int index) {
        return Numbers.decode(getBytes(index));
    }

    public Slice getSlice(int index) {
        BytesVector bytes = (BytesVector) vectors[index];
        return Slices.wrappedBuffer(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
    }

    public byte[] getBytes(int index) {
        return ((BytesVector) vectors[index]).getBytes(row);
    }

    public String getString(int index) {
        return ((BytesVector) vectors[index]).getString(row);
    }

    public Elements getArray(int index) {
        return Elements.of(((ArrayType) getType(index)).elementType(), (ArrayVector) vectors[index], row);
    }

    public Elements getMapKeys(int index) {
        return Elements.of(((MapType) getType(index)).keyType(), ((MapVector) vectors[index]).keys(), row);
    }

    public Elements getMapValues(int index) {
        return Elements.of(((MapType) getType(index)).valueType(), ((MapVector) vectors[index]).values(), row);
    }

    /** Returns an argument of any type as a sequence of one element. */
    public Elements getSingleton(int index) {
        return new Elements(getType(index), vectors[index], row, 1);
    }
}
