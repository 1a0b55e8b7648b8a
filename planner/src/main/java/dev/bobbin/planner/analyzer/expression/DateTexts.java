package dev.bobbin.planner.analyzer.expression;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets a date be compared with constant text, because Trino sites declare as text the partition columns that are inferred as dates here.
 * Only the form YYYY-MM-DD is accepted, for which dates and texts have the same order, and in an inequality also YYYY-MM and YYYY.
 */
final class DateTexts {
    private static final int DATE_LENGTH = "YYYY-MM-DD".length();
    private static final Pattern BOUND = Pattern.compile("(\\d{4})(?:-(0[1-9]|1[0-2])(?:-(\\d{2}))?)?");

    private DateTexts() {}

    /** Returns the operands of one comparison. If one is a date, each constant text that spells a date is replaced by that date. */
    static List<Expression> convertOperands(List<Expression> operands, AnalysisContext context) {
        if (operands.stream().noneMatch(operand -> operand.type() == SimpleType.DATE)) {
            return operands;
        }
        return operands.stream()
                .map(operand -> isConstantText(operand) ? convertText(operand, context) : operand)
                .toList();
    }

    /** Like {@link #convertOperands}, but an inequality also takes text that sorts between two dates, such as 2024-02 or 2024-02-31. */
    static List<Expression> convertComparison(
            String operator, Expression left, Expression right, AnalysisContext context) {
        return switch (operator) {
            case Operators.GREATER_THAN_OR_EQUAL, Operators.LESS_THAN ->
                List.of(convertBound(left, right, false, context), convertBound(right, left, true, context));
            case Operators.LESS_THAN_OR_EQUAL, Operators.GREATER_THAN ->
                List.of(convertBound(left, right, true, context), convertBound(right, left, false, context));
            default -> convertOperands(List.of(left, right), context);
        };
    }

    /** If {@code bound} is constant text and {@code other} a date, returns the nearest date in the order of texts, and otherwise {@code bound}. */
    static Expression convertBound(Expression bound, Expression other, boolean roundsUp, AnalysisContext context) {
        if (other.type() != SimpleType.DATE || !isConstantText(bound)) {
            return bound;
        }
        String text = context.evaluate(bound).toString();
        Matcher parts = BOUND.matcher(text);
        if (!parts.matches()) {
            return bound;
        }
        YearMonth month = YearMonth.of(
                Integer.parseInt(parts.group(1)), parts.group(2) == null ? 1 : Integer.parseInt(parts.group(2)));
        int day = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3));
        long floorEpochDay = month.atDay(1).toEpochDay() - 1 + Math.min(day, month.lengthOfMonth());
        return new Expression.Literal(
                SimpleType.DATE, Value.of(floorEpochDay + (roundsUp && !month.isValidDay(day) ? 1 : 0)));
    }

    private static boolean isConstantText(Expression operand) {
        return operand.type() instanceof VarcharType
                && ExpressionFactory.isConstant(operand)
                && CallProperties.isDeterministic(operand)
                && !hasLambdaParameter(operand);
    }

    private static boolean hasLambdaParameter(Expression expression) {
        return expression instanceof Expression.LambdaParameter
                || Expressions.getChildren(expression).stream().anyMatch(DateTexts::hasLambdaParameter);
    }

    private static Expression convertText(Expression operand, AnalysisContext context) {
        Value value = context.evaluate(operand);
        if (Value.isNull(value)) {
            return operand;
        }
        String text = value.toString();
        try {
            return text.length() == DATE_LENGTH
                    ? new Expression.Literal(
                            SimpleType.DATE, Value.of(LocalDate.parse(text).toEpochDay()))
                    : operand;
        } catch (DateTimeParseException _) {
            return operand;
        }
    }
}
