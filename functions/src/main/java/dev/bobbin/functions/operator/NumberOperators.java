package dev.bobbin.functions.operator;

import static dev.bobbin.functions.kernel.Errors.createDivisionByZeroError;

import dev.bobbin.functions.signature.Declarations;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;

/** Arithmetic on the type {@code number}. Infinities and NaN behave as in doubles. */
public final class NumberOperators {
    private static final int MIN_QUOTIENT_SCALE = 6;

    private NumberOperators() {}

    static void declareFunctions(
            Declarations.Builder add,
            Declarations.Builder subtract,
            Declarations.Builder multiply,
            Declarations.Builder divide,
            Declarations.Builder modulus,
            Declarations.Builder negate) {
        addBinary(add, NumberOperators::add);
        addBinary(subtract, (left, right) -> apply(left, right, BigDecimal::subtract, (x, y) -> x - y));
        addBinary(multiply, (left, right) -> apply(left, right, BigDecimal::multiply, (x, y) -> x * y));
        addBinary(divide, NumberOperators::divide);
        addBinary(modulus, NumberOperators::computeRemainder);
        negate.addScalar(
                "(number) -> number",
                (in, out) -> out.writeNumber(
                        apply(BigDecimal.ZERO, in.getNumber(0), BigDecimal::subtract, (x, y) -> x - y)));
    }

    private static void addBinary(Declarations.Builder function, BinaryOperator<Number> operator) {
        function.addScalar(
                "(number, number) -> number",
                (in, out) -> out.writeNumber(operator.apply(in.getNumber(0), in.getNumber(1))));
    }

    /** Returns the exact sum, which may have more digits than the type. */
    public static Number add(Number left, Number right) {
        return apply(left, right, BigDecimal::add, Double::sum);
    }

    /** The scale of the quotient depends on the digits of the operands, so they must have no trailing zeros. */
    public static Number divide(Number dividend, Number divisor) {
        return apply(
                dividend,
                divisor,
                (left, right) -> left.divide(
                        requireNonZero(right),
                        Math.max(MIN_QUOTIENT_SCALE, left.scale() + right.precision() + 1),
                        RoundingMode.HALF_UP),
                (x, y) -> x / y);
    }

    private static Number computeRemainder(Number dividend, Number divisor) {
        return dividend instanceof BigDecimal && divisor instanceof Double special && special.isInfinite()
                ? dividend
                : apply(dividend, divisor, NumberOperators::computeFiniteRemainder, (x, y) -> x % y);
    }

    /** {@link BigDecimal#remainder} takes quadratic time to strip the zeros of a quotient with thousands of digits. */
    private static BigDecimal computeFiniteRemainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.subtract(
                dividend.divide(requireNonZero(divisor), 0, RoundingMode.DOWN).multiply(divisor));
    }

    private static BigDecimal requireNonZero(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw createDivisionByZeroError();
        }
        return divisor;
    }

    private static Number apply(
            Number left, Number right, BinaryOperator<BigDecimal> finite, DoubleBinaryOperator special) {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return finite.apply(first, second);
        }
        return special.applyAsDouble(toSignOrSpecial(left), toSignOrSpecial(right));
    }

    /** Beside an infinity or a NaN, only the sign of a finite value matters. */
    public static double toSignOrSpecial(Number value) {
        return value instanceof BigDecimal finite ? finite.signum() : value.doubleValue();
    }
}
