package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.QUERY_TEXT_TOO_LARGE;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createArray;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createTransform;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.LambdaParameter;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.syntax.QueryLimits;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.JsonPathInvocation;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Lowers constructs that use one operand several times, such as BETWEEN, NULLIF and the simple CASE. */
public final class SharedOperand {
    private SharedOperand() {}

    /**
     * Returns {@code body} applied to the operand. A deterministic operand is repeated, since the expression compiler
     * evaluates equal sub-expressions once. Any other is bound to a lambda parameter, so that it has one value.
     */
    public static Expression bind(
            Expression operand,
            Node node,
            ExpressionScope scope,
            BiFunction<Expression, ExpressionScope, Expression> body) {
        if (CallProperties.isDeterministic(operand)) {
            Expression result = body.apply(operand, scope);
            checkSize(result, node);
            return result;
        }
        int depth = scope.lambdaDepth();
        LambdaParameter parameter = new LambdaParameter(depth, 0, operand.type());
        Expression result = body.apply(parameter, scope.enterLambda(Map.of()));
        if (scope.context().getSubqueries().hasParameterOperand(result)) {
            throw SemanticErrors.createNotSupportedError(
                    node, "WHEN IN, ANY or ALL with a sub-query, in a CASE whose operand is not deterministic");
        }
        return applyLambda(operand, depth, _ -> result);
    }

    /** Returns {@code body} of a lambda at {@code depth} for the value of {@code operand}, which is evaluated once and first. */
    static Expression applyLambda(Expression operand, int depth, UnaryOperator<Expression> body) {
        Expression results = createTransform(createArray(List.of(operand)), depth, body);
        return new Expression.Call(
                Operators.SUBSCRIPT,
                List.of(results, ExpressionFactory.createBigint(1)),
                ((ArrayType) results.type()).elementType());
    }

    /** Returns {@code lowering} in a scope where each of {@code operands} has one value, however often it is used. */
    static Expression bindAll(
            List<? extends Node> operands, ExpressionScope scope, Function<ExpressionScope, Expression> lowering) {
        if (operands.isEmpty()) {
            return lowering.apply(scope);
        }
        Node first = operands.getFirst();
        return bind(
                ExpressionAnalyzer.analyze(first, scope),
                first,
                scope,
                (value, inner) -> bindAll(
                        operands.subList(1, operands.size()),
                        inner.withInterceptor(
                                (node, nodeScope) -> NodeRef.of(node).equals(NodeRef.of(first))
                                        ? value
                                        : inner.interceptor().intercept(node, nodeScope)),
                        lowering));
    }

    /** Like {@link #bindAll}, for the document and the parameters of a JSON path. */
    public static Expression bindPathInputs(
            JsonPathInvocation path, ExpressionScope scope, Function<ExpressionScope, Expression> lowering) {
        List<Node> operands = new ArrayList<>(List.of(path.getInputExpression()));
        path.getPathParameters().forEach(parameter -> operands.add(parameter.getParameter()));
        return bindAll(operands, scope, lowering);
    }

    public static void checkSize(Expression expression, Node node) {
        if (countOperators(expression) > QueryLimits.MAX_EXPRESSION_SIZE) {
            throw createError(
                    QUERY_TEXT_TOO_LARGE,
                    node,
                    "Expression expands to more than %s operators",
                    QueryLimits.MAX_EXPRESSION_SIZE);
        }
    }

    /** Counts the operators, and stops early once the count is over the limit. */
    private static int countOperators(Expression expression) {
        int count = 1;
        for (Expression child : Expressions.getChildren(expression)) {
            count += countOperators(child);
            if (count > QueryLimits.MAX_EXPRESSION_SIZE) {
                break;
            }
        }
        return count;
    }
}
