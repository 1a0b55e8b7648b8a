package dev.bobbin.planner.logical;

import com.google.common.collect.Lists;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * How far the error of an expression is deferred. A rewrite that evaluates expressions for rows that are dropped only beyond an
 * aggregation, a window or the right input of an outer join marks them, with a call that returns its argument.
 */
public enum Speculation {
    /** The error is raised after the filters and inner joins of the query block. */
    NONE,
    /** The error is raised after the last operator that can drop the row, or its group. */
    SPECULATIVE,
    /** The error is never raised, because the expression is a copy and the original raises it. */
    UNCHECKED;

    public static Speculation of(Expression expression) {
        if (CallProperties.containsCall(expression, call -> call.name().equals(Operators.UNCHECKED))) {
            return UNCHECKED;
        }
        return CallProperties.containsCall(expression, Speculation::isMark) ? SPECULATIVE : NONE;
    }

    /** Returns the marked call that {@code expression} evaluates first, and therefore in every row. */
    public static Optional<Expression> findLeadingMark(Expression expression) {
        if (!(expression instanceof Call call) || call.arguments().isEmpty() || CallProperties.catchesErrors(call)) {
            return Optional.empty();
        }
        return isMark(call)
                ? Optional.of(call)
                : findLeadingMark(call.arguments().getFirst());
    }

    /** Such an expression must stay below an aggregation, or it could be inlined into one whose errors count. */
    public static boolean hasUncheckedExpression(LogicalNode root) {
        return LogicalNodes.anyMatch(
                root, node -> node.getExpressions().stream().anyMatch(each -> of(each) == UNCHECKED));
    }

    public Expression markExpression(Expression expression) {
        return ExpressionProperties.canDefer(expression) && compareTo(of(expression)) > 0
                ? markCalls(removeMarks(expression))
                : expression;
    }

    /** Marks the operators of {@code node} that process one row at a time. Below the others, it only replaces existing marks. */
    public LogicalNode markNode(LogicalNode node) {
        return switch (node) {
            case BarrierNode _ -> node;
            case AggregateNode _, WindowNode _, SortLimitNode _ ->
                LogicalNodes.rewriteBottomUp(
                        node,
                        each -> rewriteExpressions(
                                each,
                                expression -> of(expression) == SPECULATIVE ? markExpression(expression) : expression));
            default -> rewriteExpressions(node.rewriteInputs(this::markNode), this::markExpression);
        };
    }

    public static LogicalNode removeMarks(LogicalNode root) {
        return LogicalNodes.rewriteBottomUp(root, node -> rewriteExpressions(node, Speculation::removeMarks));
    }

    public static Expression removeMarks(Expression expression) {
        return switch (expression) {
            case Call call
            when isMark(call) || call.name().equals(Operators.IN_RANGE) ->
                removeMarks(call.arguments().getFirst());
            case Call call ->
                new Call(call.name(), Lists.transform(call.arguments(), Speculation::removeMarks), call.type());
            case Expression.Lambda lambda ->
                new Expression.Lambda(lambda.depth(), lambda.parameterTypes(), removeMarks(lambda.body()));
            default -> expression;
        };
    }

    /** Marks the outermost calls that can fail, so that a comparison of them keeps its form. */
    private Expression markCalls(Expression expression) {
        if (!(expression instanceof Call call) || CallProperties.catchesErrors(call)) {
            return expression;
        }
        boolean canFail = CallProperties.canRejectArguments(call)
                || call.arguments().stream()
                        .anyMatch(argument ->
                                argument instanceof Expression.Lambda && CallProperties.canRejectValues(argument));
        return canFail
                ? new Call(this == UNCHECKED ? Operators.UNCHECKED : Operators.SPECULATIVE, List.of(call), call.type())
                : new Call(call.name(), Lists.transform(call.arguments(), this::markCalls), call.type());
    }

    public static boolean isMark(Call call) {
        return call.name().equals(Operators.SPECULATIVE) || call.name().equals(Operators.UNCHECKED);
    }

    /** Rewrites the expressions of {@code node} that can have marks. */
    public static LogicalNode rewriteExpressions(LogicalNode node, UnaryOperator<Expression> rewriter) {
        return switch (node) {
            case FilterNode filter ->
                new FilterNode(
                        filter.input(),
                        filter.conjuncts().stream().map(rewriter).toList());
            case ComputeNode compute ->
                new ComputeNode(
                        compute.input(),
                        compute.assignments().stream()
                                .map(each -> new Assignment(each.output(), rewriter.apply(each.expression())))
                                .toList());
            case JoinNode join ->
                join.withConjuncts(join.conjuncts().stream().map(rewriter).toList());
            default -> node;
        };
    }
}
