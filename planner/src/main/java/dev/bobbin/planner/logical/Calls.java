package dev.bobbin.planner.logical;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.List;

/** Constructors and matchers of the expressions that rewrites introduce. */
public final class Calls {
    private Calls() {}

    public static Literal bigint(long value) {
        return new Literal(SimpleType.BIGINT, Value.of(value));
    }

    public static Literal nullOf(Type type) {
        return new Literal(type, Value.NULL);
    }

    public static Expression compare(String operator, Expression left, Expression right) {
        return new Call(operator, List.of(left, right), SimpleType.BOOLEAN);
    }

    public static Expression and(Expression... arguments) {
        return Expressions.combineConjuncts(List.of(arguments));
    }

    public static Expression or(List<Expression> arguments) {
        return switch (arguments.size()) {
            case 0 -> Expression.FALSE;
            case 1 -> arguments.getFirst();
            default -> new Call(Operators.OR, arguments, SimpleType.BOOLEAN);
        };
    }

    public static Expression not(Expression argument) {
        return new Call(Operators.NOT, List.of(argument), SimpleType.BOOLEAN);
    }

    public static Expression isNull(Expression argument) {
        return new Call(Operators.IS_NULL, List.of(argument), SimpleType.BOOLEAN);
    }

    public static Expression cast(Expression argument, Type type) {
        return argument.type().equals(type) ? argument : new Call(Operators.CAST, List.of(argument), type);
    }

    public static Expression coalesce(Expression first, Expression second) {
        return new Call(Operators.COALESCE, List.of(first, second), first.type());
    }

    public static Expression choose(Expression condition, Expression ifTrue, Expression otherwise) {
        return new Call(Operators.CASE, List.of(condition, ifTrue, otherwise), ifTrue.type());
    }

    /** Returns a predicate that is true unless {@code value} is null or a NaN, or contains one. */
    public static Expression equalsItself(Expression value) {
        return ExpressionProperties.hasExactEquality(value.type())
                ? not(isNull(value))
                : compare(Operators.EQUAL, value, value);
    }

    public static Expression convertNanToNull(Expression value) {
        return ExpressionProperties.hasExactEquality(value.type())
                ? value
                : choose(equalsItself(value), value, nullOf(value.type()));
    }

    public static Expression getField(Expression row, int index) {
        return new Call(
                Operators.FIELD,
                List.of(row, new Literal(SimpleType.INTEGER, Value.of(index))),
                ((RowType) row.type()).fields().get(index).type());
    }

    /** Returns a predicate that is true where {@code predicate}, which is movable, is true or fails. */
    public static Expression acceptFailingRows(Expression predicate) {
        if (!CallProperties.canRejectValues(predicate)) {
            return predicate;
        }
        // Pruning and the join operators read the structure of AND and OR.
        return predicate instanceof Call call && (isCall(call, Operators.AND) || isCall(call, Operators.OR))
                ? new Call(call.name(), Lists.transform(call.arguments(), Calls::acceptFailingRows), call.type())
                : new Call(Operators.TRUE_OR_ERROR, List.of(predicate), SimpleType.BOOLEAN);
    }

    public static boolean isCall(Expression expression, String name) {
        return expression instanceof Call call && call.name().equals(name);
    }

    public static boolean isNullLiteral(Expression expression) {
        return expression instanceof Literal literal && Value.isNull(literal.value());
    }

    public static List<Expression> splitDisjuncts(Expression predicate) {
        return isCall(predicate, Operators.OR) ? Expressions.getChildren(predicate) : List.of(predicate);
    }
}
