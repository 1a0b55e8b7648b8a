package dev.bobbin.functions.kernel;

import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.functions.kernel.Errors.createOutOfRangeError;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.ArrayVectorBuilder;
import dev.bobbin.core.vector.BooleanVectorBuilder;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.BytesVectorBuilder;
import dev.bobbin.core.vector.DoubleVectorBuilder;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128VectorBuilder;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.LongVectorBuilder;
import dev.bobbin.core.vector.MapVectorBuilder;
import dev.bobbin.core.vector.RowVectorBuilder;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import io.airlift.slice.Slice;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Appends the results of a function. A container is written through its components and then finished. */
public final class Output {
    private final Type type;
    private final VectorBuilder builder;
    private final Output[] components;

    private Output(Type type, VectorBuilder builder) {
        this.type = type;
        this.builder = builder;
        List<Output> outputs = switch (builder) {
            case ArrayVectorBuilder array -> List.of(new Output(((ArrayType) type).elementType(), array.elements()));
            case MapVectorBuilder map ->
                List.of(
                        new Output(((MapType) type).keyType(), map.keys()),
                        new Output(((MapType) type).valueType(), map.values()));
            case RowVectorBuilder row ->
                IntStream.range(0, row.fields().size())
                        .mapToObj(i -> new Output(
                                ((RowType) type).fields().get(i).type(),
                                row.fields().get(i)))
                        .toList();
            default -> List.of();
        };
        components = outputs.toArray(Output[]::new);
    }

    public static Output create(Type type) {
        return new Output(type, VectorBuilder.create(type, 0));
    }

    public Type getType() {
        return type;
    }

    boolean isContainer() {
        return components.length > 0;
    }

    public void reset() {
        builder.reset();
    }

    public FlatVector build() {
        return builder.build();
    }

    public void writeNull() {
        builder.appendNull();
    }

    public void writeBoolean(boolean value) {
        ((BooleanVectorBuilder) builder).appendBoolean(value);
    }

    /** Writes a boolean, or null. */
    public void writeTernary(@Nullable Boolean value) {
        if (value == null) {
            writeNull();
        } else {
            writeBoolean(value);
        }
    }

    public void writeLong(long value) {
        ((LongVectorBuilder) builder).appendLong(value);
    }

    /** Writes an integer after checking that it is in the range of the type. */
    public void writeCheckedLong(long value) {
        int unusedBits = Integers.getUnusedBitCount(type);
        if (value << unusedBits >> unusedBits != value) {
            throw createOutOfRangeError("Out of range for %s: %d", type, value);
        }
        writeLong(value);
    }

    /** Writes a double, or a real after rounding to it. */
    public void writeDouble(double value) {
        ((DoubleVectorBuilder) builder).appendDouble(type == REAL ? (double) (float) value : value);
    }

    public void writeInt128(long high, long low) {
        ((Int128VectorBuilder) builder).appendInt128(high, low);
    }

    /** Writes the unscaled value of a decimal, which is known to be in range. */
    public void writeUnscaled(long value) {
        if (builder instanceof LongVectorBuilder longs) {
            longs.appendLong(value);
        } else {
            writeInt128(value >> 63, value);
        }
    }

    /** Writes a decimal, rounded half up to the scale of the type. */
    public void writeDecimal(BigDecimal value) {
        DecimalType decimal = (DecimalType) type;
        BigDecimal rounded = value.setScale(decimal.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > decimal.precision()) {
            throw createOutOfRangeError("Decimal overflow: %s is out of range for %s", rounded.toPlainString(), type);
        }
        if (rounded.precision() <= DecimalType.MAX_SHORT_PRECISION) {
            writeUnscaled(rounded.scaleByPowerOfTen(decimal.scale()).longValue());
        } else {
            BigInteger unscaled = rounded.unscaledValue();
            writeInt128(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
        }
    }

    public void writeBytes(byte[] data, int start, int length) {
        ((BytesVectorBuilder) builder).appendBytes(data, start, length);
    }

    /** Writes a value of the type {@code number}. */
    public void writeNumber(Number value) {
        try {
            writeBytes(Numbers.encode(value));
        } catch (ArithmeticException _) {
            throw Errors.createOutOfRangeError("The exponent is out of range for number");
        }
    }

    public void writeBytes(byte[] value) {
        writeBytes(value, 0, value.length);
    }

    public void writeSlice(Slice value) {
        writeBytes(value.byteArray(), value.byteArrayOffset(), value.length());
    }

    public void writeString(@Nullable String value) {
        if (value == null) {
            writeNull();
        } else {
            ValueLimits.checkValueBytes(value.length());
            writeBytes(value.getBytes(UTF_8));
        }
    }

    public void writeValue(Value value) {
        builder.appendValue(value);
    }

    public void copy(Vector source, int row) {
        // The common cases avoid the virtual calls of append.
        if (source instanceof LongVector longs && !longs.isNull(row)) {
            writeLong(longs.values()[row]);
        } else if (source instanceof BytesVector bytes && !bytes.isNull(row)) {
            writeBytes(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
        } else {
            builder.append(source, row);
        }
    }

    public void copy(Elements source, int index) {
        copy(source.vector(), source.start() + index);
    }

    /** Copies an element, or writes null if {@code index} is out of range. */
    public void copyOrNull(Elements source, long index) {
        if (index >= 0 && index < source.size()) {
            copy(source, (int) index);
        } else {
            writeNull();
        }
    }

    public void copyAll(Elements source) {
        long[] longs = source.findNonNullLongs();
        if (longs != null) {
            for (int index = 0; index < source.size(); index++) {
                writeLong(longs[source.start() + index]);
            }
            return;
        }
        for (int index = 0; index < source.size(); index++) {
            copy(source, index);
        }
    }

    public Output getElements() {
        return components[0];
    }

    public Output getKeys() {
        return components[0];
    }

    public Output getValues() {
        return components[1];
    }

    public Output getField(int index) {
        return components[index];
    }

    /** Ends the array, map or row whose components have been written. */
    public void finish() {
        if (builder instanceof ArrayVectorBuilder array) {
            array.finishArray();
        } else if (builder instanceof MapVectorBuilder map) {
            map.finishMap();
        } else {
            ((RowVectorBuilder) builder).finishRow();
        }
    }

    public void writeArray(Elements elements) {
        getElements().copyAll(elements);
        finish();
    }

    /** Writes an array of the elements whose index passes {@code filter}, which is tested in ascending order. */
    public void writeArray(Elements elements, IntPredicate filter) {
        for (int index = 0; index < elements.size(); index++) {
            if (filter.test(index)) {
                getElements().copy(elements, index);
            }
        }
        finish();
    }

    public void writeArray(Elements elements, int[] indexes) {
        for (int index : indexes) {
            getElements().copy(elements, index);
        }
        finish();
    }
}
