package dev.bobbin.planner.analyzer.scope;

import com.google.common.collect.Sets;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import io.trino.sql.tree.ArithmeticUnaryExpression;
import io.trino.sql.tree.Cast;
import io.trino.sql.tree.Node;
import java.util.List;
import java.util.Set;

/**
 * The expressions of a query with grouping sets that stand for a syntax node, by identity. The others are parts of a lowered
 * construct, such as a coercion or one comparison of BETWEEN, and do not refer to a group key that happens to be equal.
 */
public final class WrittenExpressions {
    private final Set<Expression> expressions = Sets.newIdentityHashSet();

    /** Records {@code lowered} for {@code node}. An operator that lowers to its operand gets a cast, to be a key of its own. */
    public Expression addExpression(Node node, Expression lowered) {
        boolean isOperand = (node instanceof Cast || node instanceof ArithmeticUnaryExpression)
                && !(lowered instanceof Expression.Literal)
                && expressions.contains(lowered);
        Expression written = isOperand ? createIdentityCast(lowered) : lowered;
        expressions.add(written);
        return written;
    }

    public boolean containsExpression(Expression expression) {
        return expressions.contains(expression);
    }

    public static Expression createIdentityCast(Expression operand) {
        return new Expression.Call(Operators.CAST, List.of(operand), operand.type());
    }

    public static Expression removeIdentityCasts(Expression expression) {
        return ExpressionRewriter.rewrite(
                expression,
                part -> part instanceof Expression.Call call
                                && call.name().equals(Operators.CAST)
                                && call.arguments().getFirst().type().equals(call.type())
                        ? removeIdentityCasts(call.arguments().getFirst())
                        : null);
    }
}
