package dev.bobbin.plan.node;

import dev.bobbin.plan.expression.Expression;
import java.util.function.UnaryOperator;

/**
 * An inequality between the inputs of a join that holds in each pair for which the join's filter is true or fails. A join may skip the
 * other pairs, and still applies the filter to the rest.
 *
 * @param strict whether equal values violate it
 */
public record JoinBound(Operand left, Operand right, boolean leftIsSmaller, boolean strict) {
    /**
     * Two expressions over the columns of one input, which never fail. The values of both operands compare alike.
     *
     * @param unbounded true in the rows that satisfy the bound with any row of the other input. Another row whose value is null satisfies
     *     it only with such rows.
     */
    public record Operand(Expression value, Expression unbounded) {
        public Operand rewriteExpressions(UnaryOperator<Expression> rewriter) {
            return new Operand(rewriter.apply(value), rewriter.apply(unbounded));
        }
    }

    public JoinBound swapSides() {
        return new JoinBound(right, left, !leftIsSmaller, strict);
    }

    public JoinBound rewriteExpressions(
            UnaryOperator<Expression> leftRewriter, UnaryOperator<Expression> rightRewriter) {
        return new JoinBound(
                left.rewriteExpressions(leftRewriter), right.rewriteExpressions(rightRewriter), leftIsSmaller, strict);
    }
}
