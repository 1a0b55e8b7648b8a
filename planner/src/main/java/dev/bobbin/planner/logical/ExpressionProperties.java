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

    /** Returns whether {@code expression} can be evaluated on any rows, any number of times. */
    public static boolean isMovable(Expression expression) {
        return CallProperties.isDeterministic(expression) && !CallProperties.rejectsOrdinaryValues(expression);
    }

    /**
     * Returns whether {@code expression} reads inside TRY a column whose definition can fail. That definition must not be inlined,
     * or TRY would catch its error.
     */
    public static boolean readsFailingColumnInTry(
            Expression expression, Function<ColumnReference, Expression> definitions) {
        return CallProperties.containsCall(
                expression,
                call -> call.name().equals(Operators.TRY)
                        && Columns.listReferences(call).stream()
                                .map(definitions)
                                .anyMatch(CallProperties::canFail));
    }

    /** Returns whether {@code conjunct} should follow the other conditions, while {@link Calls#acceptFailingRows} takes its place. */
    public static boolean canDefer(Expression conjunct) {
        return CallProperties.rejectsOrdinaryValues(conjunct)
                && CallProperties.isDeterministic(conjunct)
                && !CallProperties.canFailExplicitly(conjunct);
    }

    /** Returns whether {@code condition} has, under AND and OR only, an equality whose operands read disjoint sets of columns. */
    public static boolean canBeJoinKey(Expression condition) {
        if (Calls.isCall(condition, Operators.AND) || Calls.isCall(condition, Operators.OR)) {
            return Expressions.getChildren(condition).stream().anyMatch(ExpressionProperties::canBeJoinKey);
        }
        return Equality.find(condition)
                .filter(equality -> {
                    BitSet leftIds = Expressions.getReferencedColumns(equality.left());
                    BitSet rightIds = Expressions.getReferencedColumns(equality.right());
                    return !leftIds.isEmpty() && !rightIds.isEmpty() && !leftIds.intersects(rightIds);
                })
                .isPresent();
    }

    /** Like {@link #isMovable}, for a rewrite without which a join can be quadratic. Only an expression that needs a guard prevents it. */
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
            case SimpleType _ -> !Types.isFloatingPoint(type);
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
