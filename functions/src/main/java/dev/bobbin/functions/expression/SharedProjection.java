package dev.bobbin.functions.expression;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.cast.FromJsonCast;
import dev.bobbin.functions.kernel.Errors;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates projections. A deterministic call that occurs more than once, and at least once for every row, is computed
 * first and becomes an extra input column. An operand that follows a null, or a match in an IN list, is not needed. It is shared until it fails,
 * unless it is expected to.
 */
final class SharedProjection implements CompiledProjection {
    private final Map<Expression, Integer> occurrenceCounts = new HashMap<>();
    private final Set<Expression> unconditionalCalls = new HashSet<>();
    private final Map<Expression, Expression> sharedColumns = new HashMap<>();
    private final List<CompiledExpression> sharedEvaluators = new ArrayList<>();
    private final List<Type> outputTypes;
    private final List<CompiledExpression> evaluators;
    private final EvaluatorFactory factory;
    private final int inputWidth;
    private final List<Expression> expressions;
    private final boolean sharesFailingOperands;
    private @Nullable SharedProjection fallback;

    SharedProjection(List<Expression> expressions, EvaluatorFactory factory) {
        // The fallback would draw other random values.
        this(expressions, factory, expressions.stream().allMatch(CallProperties::isDeterministic));
    }

    private SharedProjection(List<Expression> expressions, EvaluatorFactory factory, boolean sharesFailingOperands) {
        this.expressions = expressions;
        this.sharesFailingOperands = sharesFailingOperands;
        this.factory = factory;
        outputTypes = Expressions.getTypes(expressions);
        inputWidth = expressions.stream()
                .mapToInt(expression ->
                        Expressions.getReferencedColumns(expression).length())
                .max()
                .orElse(0);
        expressions.forEach(expression -> countOccurrences(expression, true));
        evaluators = expressions.stream()
                .map(expression -> factory.create(replaceSharedCalls(expression)))
                .toList();
    }

    @Override
    public Batch evaluate(Batch input) {
        if (input.rowCount() == 0) {
            return new Batch(
                    0,
                    outputTypes.stream().map(type -> Vector.of(type, List.of())).toArray(Vector[]::new));
        }
        if (fallback != null) {
            return fallback.evaluate(input);
        }
        Batch extended = input;
        if (!sharedEvaluators.isEmpty()) {
            extended =
                    new Batch(input.rowCount(), Arrays.copyOf(input.columns(), inputWidth + sharedEvaluators.size()));
            for (int i = 0; i < sharedEvaluators.size(); i++) {
                try {
                    extended.columns()[inputWidth + i] = sharedEvaluators.get(i).evaluate(extended);
                } catch (BobbinException e) {
                    if (!sharesFailingOperands || !Errors.isCaughtByTry(e)) {
                        throw e;
                    }
                    fallback = new SharedProjection(expressions, factory, false);
                    return fallback.evaluate(input);
                }
            }
        }
        Vector[] columns = new Vector[evaluators.size()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = evaluators.get(i).evaluate(extended);
        }
        return new Batch(input.rowCount(), columns);
    }

    private void countOccurrences(Expression expression, boolean unconditional) {
        if (!(expression instanceof Call call)) {
            return;
        }
        if (unconditional) {
            unconditionalCalls.add(call);
        }
        // The arguments of a repeated call are computed once with it.
        if (occurrenceCounts.merge(call, 1, Integer::sum) > 1 && unconditionalCalls.contains(call)) {
            return;
        }
        List<Expression> arguments =
                FromJsonCast.findFusedParse(call).orElse(call).arguments();
        for (int i = 0; i < arguments.size(); i++) {
            countOccurrences(arguments.get(i), unconditional && isEvaluatedForEveryRow(call, i));
        }
    }

    private boolean isEvaluatedForEveryRow(Call call, int argumentIndex) {
        return switch (call.name()) {
            case String _ when CallProperties.catchesErrors(call) -> false;
            case Operators.AND, Operators.OR, Operators.CASE, Operators.COALESCE -> argumentIndex == 0;
            default ->
                argumentIndex == 0
                        || !(FunctionRegistry.isNullPropagating(call.name())
                                || call.name().equals(Operators.IN))
                        || !(sharesFailingOperands
                                ? CallProperties.needsGuard(call.arguments().get(argumentIndex))
                                : CallProperties.canFail(call.arguments().get(argumentIndex)));
        };
    }

    private Expression replaceSharedCalls(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        Expression column = sharedColumns.get(call);
        if (column != null) {
            return column;
        }
        Call rewritten = FromJsonCast.rewriteOperands(call, this::replaceSharedCalls);
        if (occurrenceCounts.getOrDefault(call, 0) < 2
                || !unconditionalCalls.contains(call)
                || !CallProperties.isDeterministic(call)) {
            return rewritten;
        }
        column = new ColumnReference(inputWidth + sharedEvaluators.size(), call.type());
        sharedEvaluators.add(factory.create(rewritten));
        sharedColumns.put(call, column);
        return column;
    }
}
