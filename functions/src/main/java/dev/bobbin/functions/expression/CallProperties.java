package dev.bobbin.functions.expression;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.function.Predicate;

/** The properties of an expression that follow from the {@link FunctionProperty properties} of its calls. */
public final class CallProperties {
    private CallProperties() {}

    /** Returns whether equal inputs give equal results within one query. */
    public static boolean isDeterministic(Expression expression) {
        return !containsCall(expression, call -> hasProperty(call, FunctionProperty.NONDETERMINISTIC));
    }

    /** Returns false only if no input raises an error. TRY does not count as protection, since some errors pass it. */
    public static boolean canFail(Expression expression) {
        return containsCall(expression, call -> !neverFails(call));
    }

    /** Returns whether {@code expression} can raise an error that TRY does not catch, on purpose. */
    public static boolean canFailExplicitly(Expression expression) {
        return containsCall(expression, CallProperties::failsExplicitly);
    }

    /** Returns whether some values make {@code expression} fail, limits on sizes aside. */
    public static boolean canRejectValues(Expression expression) {
        return containsUncaughtCall(expression, CallProperties::canRejectArguments);
    }

    /** Such a conversion fails only beyond the range of timestamps, so {@link #canRejectValues} ignores it. */
    public static boolean convertsDateToTimestamp(Expression expression) {
        return containsUncaughtCall(
                expression,
                call -> call.type() instanceof TimestampType
                        && call.arguments().stream().anyMatch(argument -> argument.type() == SimpleType.DATE));
    }

    /** Like {@link #canRejectValues}, for {@code call} itself. */
    public static boolean canRejectArguments(Call call) {
        return PartialCalls.isPartial(call) || PartialCalls.canOverflow(call);
    }

    public static boolean catchesErrors(Call call) {
        return switch (call.name()) {
            case Operators.TRY, Operators.CATCH, Operators.TRUE_OR_ERROR, Operators.ERROR_OF -> true;
            default -> false;
        };
    }

    /** Like {@link #canRejectValues}, overflow aside. */
    public static boolean rejectsOrdinaryValues(Expression expression) {
        return containsUncaughtCall(expression, PartialCalls::isPartial);
    }

    /**
     * Returns whether {@code expression} {@link #rejectsOrdinaryValues rejects ordinary values} by dividing, parsing or subscripting.
     * Queries commonly guard those, so many rows are expected to fail. Another function is more often a guard or a join key itself.
     */
    public static boolean needsGuard(Expression expression) {
        return containsUncaughtCall(expression, PartialCalls::needsGuard);
    }

    private static boolean containsUncaughtCall(Expression expression, Predicate<Call> predicate) {
        if (expression instanceof Call call) {
            if (catchesErrors(call) || call.name().equals(Operators.IN_RANGE)) {
                return canFailExplicitly(call);
            }
            if (predicate.test(call) || failsExplicitly(call)) {
                return true;
            }
        }
        for (Expression child : Expressions.getChildren(expression)) {
            if (containsUncaughtCall(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    public static boolean containsCall(Expression expression, Predicate<Call> predicate) {
        if (expression instanceof Call call && predicate.test(call)) {
            return true;
        }
        for (Expression child : Expressions.getChildren(expression)) {
            if (containsCall(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code call} itself raises no error, whatever values its arguments have. */
    public static boolean neverFails(Call call) {
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case Operators.AND,
                    Operators.OR,
                    Operators.CASE,
                    Operators.COALESCE,
                    Operators.IS_NULL,
                    Operators.IS_ERROR,
                    Operators.FIELD -> true;
            case Operators.IN -> hasScalarArguments(call);
            case Operators.LIKE -> arguments.size() == 2 && arguments.getLast() instanceof Literal;
            case Operators.CAST -> isTotalCast(arguments.getFirst().type(), call.type());
            // Ordering arrays or rows fails on a null element.
            default -> hasProperty(call, FunctionProperty.NEVER_FAILS) && hasScalarArguments(call);
        };
    }

    static boolean hasScalarArguments(Call call) {
        return call.arguments().stream()
                .map(Expression::type)
                .noneMatch(type -> type instanceof ArrayType || type instanceof MapType || type instanceof RowType);
    }

    private static boolean isTotalCast(Type source, Type target) {
        return Types.isExactWidening(source, target)
                || (Types.isNumeric(source) && target == SimpleType.DOUBLE)
                || (source instanceof VarcharType && target instanceof VarcharType)
                || (source instanceof TimestampType timestamp && !timestamp.withZone() && target == SimpleType.DATE);
    }

    private static boolean failsExplicitly(Call call) {
        return call.name().equals(Operators.FAIL) || hasProperty(call, FunctionProperty.FAILS_EXPLICITLY);
    }

    private static boolean hasProperty(Call call, FunctionProperty property) {
        return FunctionRegistry.hasProperty(call.name(), property);
    }
}
