package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ExpressionProperties;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.ExistsPredicate;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.SubqueryExpression;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The parameters and variables in scope at one statement of a SQL function.
 *
 * @param values by lower-case name; a block's declarations hide those of the enclosing blocks
 */
record FunctionVariables(Map<String, Expression> values, ExpressionScope scope) {
    /** Repeating a value may add this many operators to an expression, which prevents exponential growth. */
    private static final int MAX_REPEATED_OPERATOR_COUNT = 500;
    /** Each earlier statement rewrites the expression of the later ones, so a large one gets no more copies. */
    private static final int MAX_SIZE_WITH_REPETITIONS = 2_000;

    FunctionVariables with(String name, Expression value) {
        Map<String, Expression> updated = new HashMap<>(values);
        updated.put(name, value);
        return new FunctionVariables(updated, scope);
    }

    Expression analyze(Node node) {
        Expression result = ExpressionAnalyzer.analyze(node, scope.withInterceptor(this::intercept));
        SharedOperand.checkSize(result, node);
        scope.context().addRoutineWork(ExpressionProperties.countNodes(result), node);
        return result;
    }

    private @Nullable Expression intercept(Node node, ExpressionScope innerScope) {
        return switch (node) {
            case Identifier name
            when !innerScope.lambdaParameters().containsKey(NameAnalyzer.getLowerCaseName(name)) ->
                values.get(NameAnalyzer.getLowerCaseName(name));
            case DereferenceExpression access
            when access.getField().isPresent() ->
                NameAnalyzer.getRowField(
                        ExpressionAnalyzer.analyze(access.getBase(), innerScope),
                        NameAnalyzer.getLowerCaseName(access.getField().get()),
                        access);
            case SubqueryExpression _, ExistsPredicate _ ->
                throw createNotSupportedError(node, "A sub-query in a function");
            default -> null;
        };
    }

    /** Returns {@code continuation} for the variables in which {@code name} has {@code value}. */
    Expression assignValue(Identifier name, Expression value, Function<FunctionVariables, Expression> continuation) {
        return bindValue(
                value,
                name,
                (bound, next) -> continuation.apply(next.with(NameAnalyzer.getLowerCaseName(name), bound)));
    }

    /**
     * Returns {@code body} for {@code value}, and raises the value's error even if the result does not need it. The value is inlined. It
     * is bound to a lambda parameter instead if it is not deterministic, if a loop reads it, if a TRY of the body would catch its error, or if its copies would be large.
     */
    Expression bindValue(Expression value, Node node, BiFunction<Expression, FunctionVariables, Expression> body) {
        if (!(value instanceof Expression.Call)) {
            return body.apply(value, this);
        }
        ColumnReference placeholder = scope.context().createSymbol(value.type());
        Expression rest = body.apply(placeholder, new FunctionVariables(values, scope.enterLambda(Map.of())));
        int restSize = ExpressionProperties.countNodes(rest);
        scope.context().addRoutineWork(restSize, node);
        boolean needsCheck = CallProperties.canRejectValues(value) && !isAlwaysEvaluated(placeholder, rest);
        // The condition is never true. Unlike a lambda, it disappears for a constant value, so that a filter is still
        // pushed down.
        Expression checked =
                needsCheck ? createIf(createIsNull(createIsNull(placeholder)), createNull(rest.type()), rest) : rest;
        long copyCount = countUses(checked, placeholder) - 1;
        boolean canInline = CallProperties.isDeterministic(value)
                && copyCount * ExpressionProperties.countNodes(value)
                        <= (restSize <= MAX_SIZE_WITH_REPETITIONS ? MAX_REPEATED_OPERATOR_COUNT : 0)
                && !CallProperties.containsCall(
                        rest,
                        call -> call.name().equals(Operators.LOOP)
                                && countUses(call.arguments().getLast(), placeholder) > 0)
                && !ExpressionProperties.readsFailingColumnInTry(
                        rest, column -> column.equals(placeholder) ? value : column);
        UnaryOperator<Expression> substitute = replacement -> ExpressionRewriter.rewrite(
                canInline ? checked : rest, part -> placeholder.equals(part) ? replacement : null);
        Expression result =
                canInline ? substitute.apply(value) : SharedOperand.applyLambda(value, scope.lambdaDepth(), substitute);
        SharedOperand.checkSize(result, node);
        return result;
    }

    /** Returns whether {@code expression} fails in each row in which {@code symbol} does. */
    private static boolean isAlwaysEvaluated(ColumnReference symbol, Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return symbol.equals(expression);
        }
        if (call.arguments().isEmpty() || CallProperties.catchesErrors(call)) {
            return false;
        }
        return switch (call.name()) {
            case Operators.AND, Operators.OR -> false;
            case Operators.CASE, Operators.COALESCE ->
                isAlwaysEvaluated(symbol, call.arguments().getFirst());
            case Operators.ROW, Operators.ARRAY ->
                call.arguments().stream().anyMatch(argument -> isAlwaysEvaluated(symbol, argument));
            // A null argument suppresses the errors of the later ones.
            default ->
                call.arguments().stream().noneMatch(Calls::isNullLiteral)
                        && call.arguments().stream()
                                .filter(argument -> !(argument instanceof Expression.Literal))
                                .limit(1)
                                .anyMatch(argument -> isAlwaysEvaluated(symbol, argument));
        };
    }

    private static long countUses(Expression expression, ColumnReference symbol) {
        return symbol.equals(expression)
                ? 1
                : Expressions.getChildren(expression).stream()
                        .mapToLong(child -> countUses(child, symbol))
                        .sum();
    }
}
