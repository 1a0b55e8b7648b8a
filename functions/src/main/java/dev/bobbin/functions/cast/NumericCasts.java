package dev.bobbin.functions.cast;

import static dev.bobbin.core.type.DecimalType.MAX_SHORT_PRECISION;
import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.functions.kernel.Errors.createInvalidCastError;
import static dev.bobbin.functions.kernel.Errors.createOutOfRangeError;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.functions.kernel.BatchFunction;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.OutputArrays;
import dev.bobbin.functions.kernel.Rescaler;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.kernel.WideNumber;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** The casts among numbers and booleans. */
public final class NumericCasts {
    private static final int DOUBLE_SIGNIFICAND_BITS = 53;
    private static final int BITS_BEYOND_REAL = Double.PRECISION - Float.PRECISION;

    private NumericCasts() {}

    static KernelFactory getCast(Type from, Type to) {
        if (from == BOOLEAN && Types.isIntegral(to)) {
            return KernelFactory.of((in, out) -> out.writeLong(in.getBoolean(0) ? 1 : 0));
        }
        if (from == BOOLEAN) {
            return KernelFactory.of((in, out) -> writeExact(in.getBoolean(0) ? BigDecimal.ONE : BigDecimal.ZERO, out));
        }
        if (Types.isFloatingPoint(from)) {
            return to == DOUBLE
                    ? KernelFactory.IDENTITY
                    : KernelFactory.of(
                            (in, out) -> writeDouble(in.getDouble(0), from, out),
                            _ -> Types.isIntegral(to) ? createRoundingToInteger(to) : null);
        }
        if (Types.isIntegral(from) && Types.isIntegral(to)) {
            return Types.getBitCount(from) <= Types.getBitCount(to)
                    ? KernelFactory.IDENTITY
                    : KernelFactory.of((in, out) -> out.writeCheckedLong(in.getLong(0)), _ -> createRescaler(0, to));
        }
        if (Types.isIntegral(from) && to == REAL) {
            return _ -> createCastFromIntegerToReal();
        }
        RowFunction general = (in, out) -> {
            if (!(to instanceof DecimalType target
                    && new WideNumber(in, 0)
                            .shiftDigits(target.scale() - Decimals.getScale(from), RoundingMode.HALF_UP)
                            .tryWrite(out))) {
                writeExact(in.getDecimal(0), out);
            }
        };
        DecimalType source = Types.toDecimal(from);
        if (Types.isFloatingPoint(to) && source.scale() <= MAX_SHORT_PRECISION) {
            return KernelFactory.of(general, _ -> createCastToFloatingPoint(source.scale(), to));
        }
        if (Types.isIntegral(to) && source.scale() <= MAX_SHORT_PRECISION) {
            long divisor = Decimals.getPowerOfTen(source.scale());
            return KernelFactory.of(
                    (in, out) -> {
                        if (in.getUnscaled(0) == Decimals.WIDE) {
                            writeExact(in.getDecimal(0), out);
                        } else {
                            out.writeCheckedLong(Decimals.divideRounding(in.getUnscaled(0), divisor));
                        }
                    },
                    _ -> createRescaler(-source.scale(), to));
        }
        if (to instanceof DecimalType target && Math.abs(target.scale() - source.scale()) <= MAX_SHORT_PRECISION) {
            boolean onlyWidens = target.scale() == source.scale() && target.precision() >= source.precision();
            return onlyWidens && from.getRepresentation() == to.getRepresentation()
                    ? KernelFactory.IDENTITY
                    : KernelFactory.of(general, _ -> createRescaler(target.scale() - source.scale(), to));
        }
        return KernelFactory.of(general);
    }

    /** Writes an exact number as the number or boolean type of {@code out}. */
    public static void writeExact(BigDecimal value, Output out) {
        Type type = out.getType();
        if (type == BOOLEAN) {
            out.writeBoolean(value.signum() != 0);
        } else if (Types.isFloatingPoint(type)) {
            out.writeDouble(type == REAL ? (double) value.floatValue() : value.doubleValue());
        } else if (type == SimpleType.NUMBER) {
            out.writeNumber(value);
        } else if (type instanceof DecimalType) {
            // These tests avoid expanding a huge exponent.
            long integerDigits = (long) value.precision() - value.scale();
            if (value.signum() != 0 && integerDigits > DecimalType.MAX_PRECISION) {
                throw createOutOfRangeError("Out of range for %s: %s", type, value);
            }
            out.writeDecimal(integerDigits < -DecimalType.MAX_PRECISION ? BigDecimal.ZERO : value);
        } else {
            BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).toBigInteger();
            if (rounded.bitLength() >= Types.getBitCount(type)) {
                throw createOutOfRangeError("Out of range for %s: %s", type, value);
            }
            out.writeLong(rounded.longValue());
        }
    }

    /** Writes a value of a floating-point {@code sourceType} as the number or boolean type of {@code out}. */
    public static void writeDouble(double value, Type sourceType, Output out) {
        Type type = out.getType();
        if (type == BOOLEAN) {
            out.writeBoolean(value != 0);
        } else if (Types.isFloatingPoint(type)) {
            out.writeDouble(value);
        } else if (Double.isNaN(value)) {
            throw createInvalidCastError(value, type);
        } else if (type instanceof DecimalType && Double.isFinite(value)) {
            writeExact(
                    sourceType == REAL ? new BigDecimal(Float.toString((float) value)) : BigDecimal.valueOf(value),
                    out);
        } else if (value >= -0x1p63 && value < 0x1p63) {
            out.writeCheckedLong(
                    value < 0 ? (value == -0x1p63 ? Long.MIN_VALUE : -Math.round(-value)) : Math.round(value));
        } else {
            throw createOutOfRangeError("Out of range for %s: %s", type, value);
        }
    }

    private static Kernel createCastFromIntegerToReal() {
        OutputArrays buffers = new OutputArrays();
        return (arguments, size, nulls) -> {
            long[] values = ((LongVector) arguments[0]).values();
            double[] results = buffers.getDoubles(size);
            for (int row = 0; row < size; row++) {
                results[row] = (float) values[row];
            }
            return new DoubleVector(size, results, nulls);
        };
    }

    private static BatchFunction createCastToFloatingPoint(int scale, Type type) {
        OutputArrays buffers = new OutputArrays();
        double divisor = (double) Decimals.getPowerOfTen(scale);
        return (arguments, size, nulls) -> {
            long[] values = Decimals.getNarrowValues(arguments[0]);
            // One division is correctly rounded only if the dividend is exact.
            if (values == null
                    || (scale > 0 && Integers.getMagnitudeBitCount(values, size) > DOUBLE_SIGNIFICAND_BITS)) {

                return null;
            }
            double[] results = buffers.getDoubles(size);
            for (int row = 0; row < size; row++) {
                results[row] = (double) values[row];
            }
            for (int row = 0; scale > 0 && row < size; row++) {
                results[row] /= divisor;
            }
            for (int row = 0; type == REAL && row < size; row++) {
                results[row] = isHalfwayBetweenReals(results[row])
                        ? BigDecimal.valueOf(values[row], scale).floatValue()
                        : (float) results[row];
            }
            return new DoubleVector(size, results, nulls);
        };
    }

    /** Only for such a double can rounding a number to it, and then to a real, differ from rounding the number once. */
    static boolean isHalfwayBetweenReals(double value) {
        return Double.doubleToRawLongBits(value) << (Long.SIZE - BITS_BEYOND_REAL) == Long.MIN_VALUE;
    }

    private static BatchFunction createRescaler(int addedDigitCount, Type resultType) {
        return new Rescaler(
                Decimals.getPowerOfTen(Math.max(0, -addedDigitCount)),
                RoundingMode.HALF_UP,
                Decimals.getPowerOfTen(Math.max(0, addedDigitCount)),
                resultType);
    }

    private static BatchFunction createRoundingToInteger(Type type) {
        OutputArrays buffers = new OutputArrays();
        double limit = (double) (Long.MAX_VALUE >> Integers.getUnusedBitCount(type));
        return (arguments, size, nulls) -> {
            double[] values = ((DoubleVector) arguments[0]).values();
            long[] results = buffers.getLongs(size);
            for (int row = 0; row < size; row++) {
                double magnitude = Math.abs(values[row]);
                if (!(magnitude < limit)) {
                    return null;
                }
                long sign = Double.doubleToRawLongBits(values[row]) >> 63;
                results[row] = (Math.round(magnitude) ^ sign) - sign;
            }
            return new LongVector(size, results, nulls);
        };
    }
}
