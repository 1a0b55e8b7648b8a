package dev.bobbin.functions.operator;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.INTEGER;
import static dev.bobbin.core.type.SimpleType.INTERVAL_DAY_TO_SECOND;
import static dev.bobbin.core.type.SimpleType.INTERVAL_YEAR_TO_MONTH;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.SMALLINT;
import static dev.bobbin.core.type.SimpleType.TINYINT;
import static dev.bobbin.functions.kernel.Errors.createDivisionByZeroError;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.OutputArrays;
import dev.bobbin.functions.kernel.RowKernel;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;

/** Arithmetic on integers and floating-point numbers, and sums and differences of intervals. */
public final class ArithmeticOperators {
    static final String MODULUS_DESCRIPTION = "Remainder of a division, with the sign of the dividend";

    private interface LongLoop {
        long[] apply(long[] left, long[] right, int size, long[] results);
    }

    private interface DoubleLoop {
        void apply(double[] left, double[] right, int size, double[] results);
    }

    private ArithmeticOperators() {}

    public static void declareFunctions(Declarations functions) {
        Declarations.Builder add = functions.define(Operators.ADD, "Sum");
        Declarations.Builder subtract = functions.define(Operators.SUBTRACT, "Difference");
        Declarations.Builder multiply = functions.define(Operators.MULTIPLY, "Product");
        Declarations.Builder divide = functions.define(Operators.DIVIDE, "Quotient");
        Declarations.Builder modulus = functions.define(Operators.MODULUS + "|mod", MODULUS_DESCRIPTION);
        Declarations.Builder negate = functions.define(Operators.NEGATE, "Negation");
        NumberOperators.declareFunctions(add, subtract, multiply, divide, modulus, negate);
        IntBinaryOperator sumBitCount = (left, right) -> Math.max(left, right) + 1;
        for (Type type : List.of(BIGINT, INTEGER, SMALLINT, TINYINT, INTERVAL_DAY_TO_SECOND, INTERVAL_YEAR_TO_MONTH)) {
            add.addKernel(getBinarySignature(type), createChecked(LongLoops::add, sumBitCount, Math::addExact));
            subtract.addKernel(
                    getBinarySignature(type), createChecked(LongLoops::subtract, sumBitCount, Math::subtractExact));
            negate.addScalar(
                    "(%s) -> %s".formatted(type, type),
                    (in, out) -> out.writeCheckedLong(Math.negateExact(in.getLong(0))));
        }
        for (Type type : Integers.TYPES) {
            String signature = getBinarySignature(type);
            multiply.addKernel(
                    signature,
                    createChecked(LongLoops::multiply, (left, right) -> left + right + 1, Math::multiplyExact));
            divide.addKernel(
                    signature,
                    KernelFactory.of(
                            (in, out) -> out.writeCheckedLong(Math.divideExact(in.getLong(0), getDivisor(in))),
                            _ -> new UniformDivision(false)));
            modulus.addKernel(
                    signature,
                    KernelFactory.of(
                            (in, out) -> out.writeLong(in.getLong(0) % getDivisor(in)),
                            _ -> new UniformDivision(true)));
        }
        for (Type type : List.of(DOUBLE, REAL)) {
            String signature = getBinarySignature(type);
            add.addKernel(signature, createFloatingPoint(ArithmeticOperators::addDoubles));
            subtract.addKernel(signature, createFloatingPoint(ArithmeticOperators::subtractDoubles));
            multiply.addKernel(signature, createFloatingPoint(ArithmeticOperators::multiplyDoubles));
            divide.addKernel(signature, createFloatingPoint(ArithmeticOperators::divideDoubles));
            modulus.addScalar(signature, (in, out) -> out.writeDouble(in.getDouble(0) % in.getDouble(1)));
            negate.addScalar("(%s) -> %s".formatted(type, type), (in, out) -> out.writeDouble(-in.getDouble(0)));
        }
    }

    private static String getBinarySignature(Type type) {
        return "(" + type + ", " + type + ") -> " + type;
    }

    private static long getDivisor(Arguments in) {
        if (in.getLong(1) == 0) {
            throw createDivisionByZeroError();
        }
        return in.getLong(1);
    }

    /**
     * Returns a kernel that runs {@code loop} if the magnitudes of a batch rule out overflow, and else checks each row.
     *
     * @param resultBitCount bounds the magnitude of the results, given those of the operands
     */
    private static KernelFactory createChecked(
            LongLoop loop, IntBinaryOperator resultBitCount, LongBinaryOperator exactOperation) {
        return call -> {
            Kernel checked = new RowKernel(
                    call, (in, out) -> out.writeCheckedLong(exactOperation.applyAsLong(in.getLong(0), in.getLong(1))));
            int availableBitCount = Long.SIZE - 1 - Integers.getUnusedBitCount(call.returnType());
            OutputArrays buffers = new OutputArrays();
            return (arguments, size, nulls) -> {
                long[] left = ((LongVector) arguments[0]).values();
                long[] right = ((LongVector) arguments[1]).values();
                int bitCount = resultBitCount.applyAsInt(
                        Integers.getMagnitudeBitCount(left, size), Integers.getMagnitudeBitCount(right, size));
                return bitCount <= availableBitCount
                        ? new LongVector(size, loop.apply(left, right, size, buffers.getLongs(size)), nulls)
                        : checked.apply(arguments, size, nulls);
            };
        };
    }

    /** Rounding a double result of two reals to a real gives the same bits as single-precision arithmetic. */
    private static KernelFactory createFloatingPoint(DoubleLoop loop) {
        return call -> {
            OutputArrays buffers = new OutputArrays();
            boolean isReal = call.returnType() == REAL;
            return (arguments, size, nulls) -> {
                double[] results = buffers.getDoubles(size);
                loop.apply(
                        ((DoubleVector) arguments[0]).values(), ((DoubleVector) arguments[1]).values(), size, results);
                for (int row = 0; isReal && row < size; row++) {
                    results[row] = (float) results[row];
                }
                return new DoubleVector(size, results, nulls);
            };
        };
    }

    private static void addDoubles(double[] left, double[] right, int size, double[] results) {
        for (int row = 0; row < size; row++) {
            results[row] = left[row] + right[row];
        }
    }

    private static void subtractDoubles(double[] left, double[] right, int size, double[] results) {
        for (int row = 0; row < size; row++) {
            results[row] = left[row] - right[row];
        }
    }

    private static void multiplyDoubles(double[] left, double[] right, int size, double[] results) {
        for (int row = 0; row < size; row++) {
            results[row] = left[row] * right[row];
        }
    }

    private static void divideDoubles(double[] left, double[] right, int size, double[] results) {
        for (int row = 0; row < size; row++) {
            results[row] = left[row] / right[row];
        }
    }
}
