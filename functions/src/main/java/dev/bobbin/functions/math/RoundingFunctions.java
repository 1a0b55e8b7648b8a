package dev.bobbin.functions.math;

import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.REAL;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.Type;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BatchFunction;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.DoubleKernels;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Rescaler;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.kernel.RowKernel;
import dev.bobbin.functions.kernel.WideNumber;
import dev.bobbin.functions.operator.NumberOperators;
import dev.bobbin.functions.signature.Declarations;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rounding, absolute values and signs, for every numeric type. */
public final class RoundingFunctions {
    private static final String DECIMAL_TO_INTEGER = "(decimal(p,s)) -> decimal(rp,0)";
    private static final String NUMBER_TO_NUMBER = "(number) -> number";

    private RoundingFunctions() {}

    public static void declareFunctions(Declarations functions) {
        Declarations.Builder abs = functions.define("abs", "Absolute value");
        Declarations.Builder sign = functions.define("sign", "-1, 0 or 1 for a negative, zero or positive number");
        Declarations.Builder ceiling =
                functions.define("ceiling|ceil", "Least integer that is not less than the number");
        Declarations.Builder floor = functions.define("floor", "Greatest integer that is not greater than the number");
        Declarations.Builder round =
                functions.define("round", "Number rounded half away from zero, to an optional count of decimal places");
        Declarations.Builder truncate =
                functions.define("truncate", "Number rounded toward zero, to an optional count of decimal places");
        for (Type type : Integers.TYPES) {
            String unary = "(" + type + ") -> " + type;
            abs.addScalar(unary, (in, out) -> out.writeCheckedLong(Math.absExact(in.getLong(0))));
            sign.addScalar(unary, (in, out) -> out.writeLong(Long.signum(in.getLong(0))));
            List.of(ceiling, floor, round).forEach(function -> function.addKernel(unary, KernelFactory.IDENTITY));
            round.addKernel(
                    "(" + type + ", integer) -> " + type,
                    KernelFactory.of(
                            (in, out) -> out.writeCheckedLong(roundInteger(in)),
                            call -> findRescaler(call, RoundingMode.HALF_UP)));
        }
        for (Type type : List.of(DOUBLE, REAL)) {
            String unary = "(" + type + ") -> " + type;
            abs.addKernel(unary, DoubleKernels.createUnary(Math::abs));
            sign.addKernel(unary, DoubleKernels.createUnary(Math::signum));
            ceiling.addKernel(unary, DoubleKernels.createUnary(Math::ceil));
            floor.addKernel(unary, DoubleKernels.createUnary(Math::floor));
            truncate.addKernel(unary, DoubleKernels.createUnary(x -> Math.copySign(Math.floor(Math.abs(x)), x)));
            round.addKernel(unary, RoundingFunctions::createDoubleRounding)
                    .addKernel("(" + type + ", integer) -> " + type, RoundingFunctions::createDoubleRounding);
        }
        abs.addScalar(
                NUMBER_TO_NUMBER,
                (in, out) -> out.writeNumber(
                        in.getNumber(0) instanceof BigDecimal finite
                                ? finite.abs()
                                : (Number) Math.abs(in.getNumber(0).doubleValue())));
        sign.addScalar(
                NUMBER_TO_NUMBER,
                (in, out) -> out.writeNumber(Math.signum(NumberOperators.toSignOrSpecial(in.getNumber(0)))));
        ceiling.addScalar(NUMBER_TO_NUMBER, createNumberRounding(RoundingMode.CEILING));
        floor.addScalar(NUMBER_TO_NUMBER, createNumberRounding(RoundingMode.FLOOR));
        truncate.addScalar(NUMBER_TO_NUMBER, createNumberRounding(RoundingMode.DOWN));
        round.addScalar(NUMBER_TO_NUMBER, createNumberRounding(RoundingMode.HALF_UP))
                .addScalar("(number, integer) -> number", createNumberRounding(RoundingMode.HALF_UP));
        abs.addScalar(
                "(decimal(p,s)) -> decimal(p,s)",
                (in, out) -> Decimals.writeWithSign(
                        in, (in.getUnscaled(0) == Decimals.WIDE ? in.getHigh(0) : in.getUnscaled(0)) < 0, out));
        sign.addScalar(
                "(decimal(p,s)) -> decimal(1,0)",
                (in, out) -> out.writeLong(
                        Long.signum(in.getUnscaled(0) == Decimals.WIDE ? in.getHigh(0) | 1 : in.getUnscaled(0))));
        truncate.addKernel("(decimal(p,s), integer) -> decimal(p,s)", createRounding(RoundingMode.DOWN))
                .deriveReturnType(types -> getIntegerType((DecimalType) types.getFirst(), 0))
                .addKernel(DECIMAL_TO_INTEGER, createRounding(RoundingMode.DOWN));
        Function<List<Type>, Type> carriedType = types -> getIntegerType((DecimalType) types.getFirst(), 1);
        ceiling.deriveReturnType(carriedType).addKernel(DECIMAL_TO_INTEGER, createRounding(RoundingMode.CEILING));
        floor.deriveReturnType(carriedType).addKernel(DECIMAL_TO_INTEGER, createRounding(RoundingMode.FLOOR));
        round.deriveReturnType(carriedType)
                .addKernel(DECIMAL_TO_INTEGER, createRounding(RoundingMode.HALF_UP))
                .deriveReturnType(types -> addDigit((DecimalType) types.getFirst()))
                .addKernel("(decimal(p,s), integer) -> decimal(rp,s)", createRounding(RoundingMode.HALF_UP));
    }

    private static Type getIntegerType(DecimalType type, int carryDigits) {
        return new DecimalType(Math.max(1, type.precision() - type.scale() + Math.min(type.scale(), carryDigits)), 0);
    }

    private static Type addDigit(DecimalType type) {
        return new DecimalType(Math.min(DecimalType.MAX_PRECISION, type.precision() + 1), type.scale());
    }

    /** Returns the fast path of a call that rounds an integer or a decimal to a constant number of decimal places. */
    private static @Nullable BatchFunction findRescaler(BoundCall call, RoundingMode mode) {
        Long decimalPlaces = call.findConstantLong(1, 0);
        int scale = Decimals.getScale(call.getType(0));
        if (decimalPlaces == null || scale - decimalPlaces > DecimalType.MAX_SHORT_PRECISION) {
            return null;
        }
        long unit = Decimals.getPowerOfTen((int) Math.max(0, scale - decimalPlaces));
        return new Rescaler(unit, mode, call.argumentTypes().size() > 1 ? unit : 1, call.returnType());
    }

    private static Kernel createDoubleRounding(BoundCall call) {
        Long decimalPlaces = call.findConstantLong(1, 0);
        if (decimalPlaces == null || call.returnType() == REAL) {
            return new RowKernel(
                    call, (in, out) -> out.writeDouble(roundDouble(in.getDouble(0), getPowerOfTen(in.getLong(1, 0)))));
        }
        double factor = getPowerOfTen(decimalPlaces);
        return DoubleKernels.createUnary(value -> roundDouble(value, factor)).create(call);
    }

    private static KernelFactory createRounding(RoundingMode mode) {
        RowFunction function = (in, out) -> {
            int scale = Decimals.getScale(in.getType(0));
            int decimalPlaces = Math.clamp(in.getLong(1, 0), -DecimalType.MAX_PRECISION - 1, scale);
            long value = in.getUnscaled(0);
            if (Integers.getMagnitudeBitCount(value) < 62
                    && decimalPlaces >= 0
                    && scale <= DecimalType.MAX_SHORT_PRECISION) {
                long unit = Decimals.getPowerOfTen(scale - decimalPlaces);
                long quotient = switch (mode) {
                    case FLOOR -> Math.floorDiv(value, unit);
                    case CEILING -> Math.ceilDiv(value, unit);
                    case DOWN -> value / unit;
                    default -> Decimals.divideRounding(value, unit);
                };
                out.writeUnscaled(in.getCount() > 1 ? quotient * unit : quotient);
            } else if (!new WideNumber(in, 0)
                    .shiftDigits(decimalPlaces - scale, mode)
                    .shiftDigits(Decimals.getScale(out.getType()) - decimalPlaces, mode)
                    .tryWrite(out)) {
                out.writeDecimal(roundDecimal(in, mode));
            }
        };
        return KernelFactory.of(function, call -> findRescaler(call, mode));
    }

    private static RowFunction createNumberRounding(RoundingMode mode) {
        return (in, out) -> {
            Number value = in.getNumber(0);
            int minScale = Numbers.MIN_SCALE - Numbers.MAX_PRECISION - 1;
            out.writeNumber(
                    value instanceof BigDecimal finite
                            ? finite.setScale(Math.clamp(in.getLong(1, 0), minScale, finite.scale()), mode)
                            : value);
        };
    }

    private static BigDecimal roundDecimal(Arguments in, RoundingMode mode) {
        BigDecimal value = in.getDecimal(0);
        return value.setScale(Math.clamp(in.getLong(1, 0), -DecimalType.MAX_PRECISION - 1, value.scale()), mode);
    }

    private static double getPowerOfTen(long exponent) {
        return exponent >= 0 && exponent <= DecimalType.MAX_SHORT_PRECISION
                ? (double) Decimals.getPowerOfTen((int) exponent)
                : StrictMath.pow(10, (double) exponent);
    }

    /** Rounds to a multiple of {@code 1 / factor}. */
    private static double roundDouble(double value, double factor) {
        double scaled = Math.abs(value) * factor;
        if (!Double.isFinite(scaled)) {
            return value;
        }
        double rounded = factor == 0 ? 0 : (scaled < 0x1p62 ? (double) Math.round(scaled) : scaled) / factor;
        return value < 0 ? -rounded : rounded;
    }

    private static long roundInteger(Arguments in) {
        if (in.getLong(1) < -DecimalType.MAX_SHORT_PRECISION || in.getLong(0) == Long.MIN_VALUE) {
            return roundDecimal(in, RoundingMode.HALF_UP).longValueExact();
        }
        long unit = Decimals.getPowerOfTen((int) Math.max(0, -in.getLong(1)));
        return Math.multiplyExact(Decimals.divideRounding(in.getLong(0), unit), unit);
    }
}
