package dev.bobbin.planner.logical;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.FunctionType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The properties of an expression that decide which rewrites are valid. */
public final class ExpressionProperties {

    private ExpressionProperties() {}

    /** Returns whether {@code expression} can be evaluated on any rows, any number of times, if its errors are deferred. */
    public static boolean isMovable(Expression expression) {
        return CallProperties.isDeterministic(expression) && !CallProperties.canFailExplicitly(expression);
    }

    /**
     * Returns whether {@code expression} reads inside TRY a column whose definition can fail. That definition must not be inlined,
     * or TRY would catch its error.
     */
    public static boolean readsFailingColumnInTry(
            Expression expression, Function<ColumnReference, Expression> definitions) {
        return CallProperties.containsCall(
                expression,
                call -> CallProperties.catchesErrors(call)
                        && Columns.listReferences(call).stream()
                                .map(definitions)
                                .anyMatch(CallProperties::canFail));
    }

    /** Returns whether {@code expression} can fail, and a row can carry that error to a later operator. */
    public static boolean canDefer(Expression expression) {
        return CallProperties.canRejectValues(expression) && isMovable(expression);
    }

    /** Returns whether {@code expression} can fail, and raises that error where it is evaluated. */
    public static boolean failsImmediately(Expression expression) {
        return CallProperties.canRejectValues(expression) && !isMovable(expression);
    }

    /** Returns whether {@code expression} is movable and not expected to fail for many rows, each of which would cost an exception. */
    public static boolean isUnguarded(Expression expression) {
        return CallProperties.isDeterministic(expression) && !CallProperties.needsGuard(expression);
    }

    /** Returns whether {@code expression} has one result for all inputs that GROUP BY treats as equal, such as 0 and -0. */
    public static boolean isConstantInGroup(Expression expression) {
        if (expression instanceof ColumnReference column) {
            return hasExactEquality(column.type());
        }
        boolean onlyCompares = expression instanceof Call call
                && (Comparison.find(call.name()).isPresent()
                        || Set.of(Operators.IN, Operators.IS_NULL, Operators.NOT_DISTINCT)
                                .contains(call.name()));
        return Expressions.getChildren(expression).stream()
                .allMatch(child -> (onlyCompares && child instanceof ColumnReference) || isConstantInGroup(child));
    }

    /** Returns whether each value of {@code type} equals itself and no other one, unlike NaN, zero or a zoned time. */
    public static boolean hasExactEquality(Type type) {
        return switch (type) {
            case SimpleType _ -> !Types.hasNan(type);
            case DecimalType _, VarcharType _, CharType _ -> true;
            case TimeType time -> !time.withZone();
            case TimestampType timestamp -> !timestamp.withZone();
            case ArrayType _, MapType _, RowType _, FunctionType _ -> false;
        };
    }

    /** Returns the IDs of the columns in which a null keeps {@code predicate} from being true. */
    public static BitSet getNullRejectedIds(Expression predicate) {
        if (!(predicate instanceof Call call)) {
            return getNullPropagatingIds(predicate);
        }
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case Operators.AND -> getNullRejectedIds(arguments);
            case Operators.OR ->
                arguments.stream()
                        .map(ExpressionProperties::getNullRejectedIds)
                        .reduce(Columns::intersect)
                        .orElseThrow();
            case Operators.NOT ->
                Calls.isCall(arguments.getFirst(), Operators.IS_NULL)
                        ? getNullPropagatingIds(
                                Expressions.getChildren(arguments.getFirst()).getFirst())
                        : getNullPropagatingIds(predicate);
            default -> getNullPropagatingIds(predicate);
        };
    }

    public static BitSet getNullRejectedIds(List<Expression> conjuncts) {
        BitSet ids = new BitSet();
        conjuncts.forEach(conjunct -> ids.or(getNullRejectedIds(conjunct)));
        return ids;
    }

    /** Returns the IDs of the columns in which a null makes {@code expression} null. */
    public static BitSet getNullPropagatingIds(Expression expression) {
        BitSet ids = new BitSet();
        if (expression instanceof ColumnReference column) {
            ids.set(column.index());
        } else if (Calls.isCall(expression, Operators.IN)) {
            ids.or(getNullPropagatingIds(Expressions.getChildren(expression).getFirst()));
        } else if (expression instanceof Call call && FunctionRegistry.isNullPropagating(call.name())) {
            call.arguments().forEach(argument -> ids.or(getNullPropagatingIds(argument)));
        }
        return ids;
    }

    public static int countNodes(Expression expression) {
        int count = 1;
        for (Expression child : Expressions.getChildren(expression)) {
            count += countNodes(child);
        }
        return count;
    }

    public static boolean isNested(Type type) {
        return switch (type.getRepresentation()) {
            case ARRAY, MAP, ROW -> true;
            case BOOLEAN, LONG, DOUBLE, INT128, BYTES -> false;
        };
    }

    public static int getDepth(Expression expression) {
        int depth = 0;
        for (Expression child : Expressions.getChildren(expression)) {
            depth = Math.max(depth, getDepth(child));
        }
        return depth + 1;
    }
}
