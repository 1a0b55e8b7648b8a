package dev.bobbin.planner.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The condition {@code minuend - subtrahend <= limit}, in which the difference reads both inputs of a join. It is solved for one operand
 * in DOUBLE arithmetic, which cannot fail, with a margin for all rounding. Dates and timestamps count in milliseconds.
 *
 * @param limit a DOUBLE
 * @param canOverflow whether the original subtraction can fail
 */
record DifferenceLimit(Expression minuend, Expression subtrahend, Expression limit, boolean canOverflow) {
    /** The original condition is neither true nor failing unless {@code smaller <= larger}, or one of {@code exemptions} is true. */
    record Inequality(Expression smaller, Expression larger, List<Expression> exemptions) {}

    /** The shortest and the longest duration of a unit of {@code date_diff}. */
    private record Unit(double minMillis, double maxMillis) {}

    private static final double DAY_MILLIS = 86_400_000;
    private static final Map<String, Unit> UNITS = Map.of(
            "millisecond", new Unit(1, 1),
            "second", new Unit(1000, 1000),
            "minute", new Unit(60_000, 60_000),
            "hour", new Unit(3_600_000, 3_600_000),
            "day", new Unit(DAY_MILLIS, DAY_MILLIS),
            "week", new Unit(7 * DAY_MILLIS, 7 * DAY_MILLIS),
            "month", new Unit(28 * DAY_MILLIS, 31 * DAY_MILLIS),
            "quarter", new Unit(89 * DAY_MILLIS, 92 * DAY_MILLIS),
            "year", new Unit(365 * DAY_MILLIS, 366 * DAY_MILLIS));

    /** Covers the rounding of both timestamps, and of their difference, to milliseconds. */
    private static final double TIMESTAMP_MARGIN_MILLIS = 4;

    /** Exceeds any change of a time zone's offset. */
    private static final double ZONE_MARGIN_MILLIS = 2 * DAY_MILLIS;

    /** Covers a difference that was rounded to REAL. */
    private static final double LIMIT_MARGIN_FACTOR = 1e-6;

    private static final double OPERAND_MARGIN_FACTOR = 1e-14;

    /** Returns the limits that follow from {@code smaller <= larger}, if one of the two is a difference and the other reads one input. */
    static List<DifferenceLimit> parseInequality(
            Expression smaller, Expression larger, Predicate<Expression> readsOneInput) {
        boolean isUpperLimit = readsOneInput.test(larger);
        Expression limit = isUpperLimit ? larger : smaller;
        if (!readsOneInput.test(limit)
                || !(Types.isNumeric(limit.type()) || limit.type() == SimpleType.INTERVAL_DAY_TO_SECOND)) {
            return List.of();
        }
        return parseDifference(isUpperLimit ? smaller : larger, isUpperLimit, convertToDouble(limit)).stream()
                .filter(found -> readsOneInput.test(found.minuend) && readsOneInput.test(found.subtrahend))
                .toList();
    }

    private static List<DifferenceLimit> parseDifference(
            Expression difference, boolean isUpperLimit, Expression limit) {
        if (!(difference instanceof Call call) || call.arguments().isEmpty()) {
            return List.of();
        }
        List<Expression> arguments = call.arguments();
        Expression first = arguments.getFirst();
        Expression signedLimit = isUpperLimit ? limit : callDouble(Operators.NEGATE, limit);
        return switch (call.name()) {
            case Operators.CAST ->
                Types.isExactWidening(first.type(), call.type())
                                || (Types.isNumeric(first.type()) && call.type() == SimpleType.DOUBLE)
                                || (Types.isIntegral(first.type()) && call.type() == SimpleType.REAL)
                        ? parseDifference(first, isUpperLimit, limit)
                        : List.of();
            case "abs" ->
                isUpperLimit
                        ? Columns.concat(
                                parseDifference(first, true, limit),
                                parseDifference(first, false, callDouble(Operators.NEGATE, limit)))
                        : List.of();
            case Operators.SUBTRACT -> createLimits(call, isUpperLimit ? arguments : arguments.reversed(), signedLimit);
            case "date_diff" -> {
                Unit unit = first instanceof Literal literal && literal.value() instanceof Value.BytesValue(byte[] name)
                        ? UNITS.get(new String(name, UTF_8).toLowerCase(Locale.ROOT))
                        : null;
                List<Expression> operands = arguments.subList(1, 3);
                yield unit == null
                        ? List.of()
                        : createLimits(
                                call,
                                isUpperLimit ? operands.reversed() : operands,
                                convertToMillis(
                                        signedLimit, unit, operands.getFirst().type()));
            }
            default -> List.of();
        };
    }

    private static List<DifferenceLimit> createLimits(Call difference, List<Expression> operands, Expression limit) {
        Expression minuend = operands.getFirst();
        Expression subtrahend = operands.getLast();
        if (operands.stream()
                .map(Expression::type)
                .allMatch(
                        type -> Types.isIntegral(type) || Types.isFloatingPoint(type) || type instanceof DecimalType)) {
            // A difference of wide decimals is rounded to a smaller scale.
            Expression roundedLimit = difference.type() instanceof DecimalType type
                            && type.scale() < Math.max(getScale(minuend), getScale(subtrahend))
                    ? add(limit, createDouble(Math.pow(10, -type.scale())))
                    : limit;
            return List.of(new DifferenceLimit(
                    minuend, subtrahend, roundedLimit, CallProperties.canRejectArguments(difference)));
        }
        return minuend.type().equals(subtrahend.type())
                        && (minuend.type() == SimpleType.DATE || minuend.type() instanceof TimestampType)
                ? List.of(new DifferenceLimit(
                        minuend, subtrahend, add(limit, createDouble(TIMESTAMP_MARGIN_MILLIS)), false))
                : List.of();
    }

    /** A count of whole units leaves out a part of one more. */
    private static Expression convertToMillis(Expression unitCount, Unit unit, Type type) {
        Expression count = add(unitCount, createDouble(1));
        boolean dependsOnZone =
                type instanceof TimestampType timestamp && timestamp.withZone() && unit.minMillis >= DAY_MILLIS;
        return add(
                callDouble("greatest", multiply(count, unit.minMillis), multiply(count, unit.maxMillis)),
                createDouble(dependsOnZone ? ZONE_MARGIN_MILLIS : 0));
    }

    /** @param subtrahendIds the columns of the subtrahend's input */
    Inequality toInequality(BitSet subtrahendIds) {
        boolean shiftsSubtrahend = Columns.readsOnly(limit, subtrahendIds);
        Expression operand = convertToDouble(shiftsSubtrahend ? subtrahend : minuend);
        Expression distance = add(
                add(limit, multiply(callDouble("abs", limit), LIMIT_MARGIN_FACTOR)),
                multiply(callDouble("abs", operand), OPERAND_MARGIN_FACTOR));
        Expression shifted = callDouble(shiftsSubtrahend ? Operators.ADD : Operators.SUBTRACT, operand, distance);
        // Opposite infinities give NaN.
        List<Expression> exemptions = Lists.newArrayList(new Call("is_nan", List.of(shifted), SimpleType.BOOLEAN));
        if (canOverflow) {
            exemptions.addAll(List.of(testExtremeValue(minuend), testExtremeValue(subtrahend)));
        }
        return shiftsSubtrahend
                ? new Inequality(convertToDouble(minuend), shifted, exemptions)
                : new Inequality(shifted, convertToDouble(subtrahend), exemptions);
    }

    /** Returns a predicate that holds for at least one of two values whose difference overflows. Negative values are the rarer ones. */
    private Expression testExtremeValue(Expression value) {
        double maxDifference = Types.isIntegral(value.type())
                ? Math.pow(2, Types.getBitCount(value.type()) - 1)
                : Math.pow(10, DecimalType.MAX_PRECISION - Math.max(getScale(minuend), getScale(subtrahend)));
        Expression number = convertToDouble(value);
        return Calls.or(List.of(
                Calls.compare(Operators.LESS_THAN, number, createDouble(-0.03 * maxDifference)),
                Calls.compare(Operators.GREATER_THAN, number, createDouble(0.96 * maxDifference))));
    }

    private static int getScale(Expression value) {
        return Types.toDecimal(value.type()).scale();
    }

    private static Expression convertToDouble(Expression value) {
        Expression epoch = new Literal(SimpleType.DATE, Value.of(0));
        return switch (value.type()) {
            case SimpleType.DATE -> multiply(countUnits("day", epoch, value), DAY_MILLIS);
            case TimestampType type -> countUnits("millisecond", Calls.cast(epoch, type), value);
            case SimpleType.INTERVAL_DAY_TO_SECOND ->
                convertToDouble(new Call("to_milliseconds", List.of(value), SimpleType.BIGINT));
            default -> Calls.cast(value, SimpleType.DOUBLE);
        };
    }

    private static Expression countUnits(String unit, Expression start, Expression end) {
        return convertToDouble(new Call(
                "date_diff", List.of(new Literal(VarcharType.VARCHAR, Value.of(unit)), start, end), SimpleType.BIGINT));
    }

    private static Expression add(Expression first, Expression second) {
        return callDouble(Operators.ADD, first, second);
    }

    private static Expression multiply(Expression value, double factor) {
        return callDouble(Operators.MULTIPLY, value, createDouble(factor));
    }

    private static Expression callDouble(String name, Expression... arguments) {
        return new Call(name, List.of(arguments), SimpleType.DOUBLE);
    }

    private static Expression createDouble(double value) {
        return new Literal(SimpleType.DOUBLE, Value.of(value));
    }
}
