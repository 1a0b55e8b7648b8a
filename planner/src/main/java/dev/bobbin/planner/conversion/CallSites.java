package dev.bobbin.planner.conversion;

import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.logical.Calls;
import java.util.List;

/**
 * Gives each non-deterministic call a {@link Operators#CALL_SITE} ID. Rewrites and stage planning merge whatever is equal,
 * and calls with different IDs are not.
 */
final class CallSites {
    private long nextId;

    Expression assignIds(Expression expression) {
        if (CallProperties.isDeterministic(expression)) {
            return expression;
        }
        return ExpressionRewriter.rewrite(
                expression,
                part -> part instanceof Call call
                                && FunctionRegistry.hasProperty(call.name(), FunctionProperty.NONDETERMINISTIC)
                                && !FunctionRegistry.hasProperty(call.name(), FunctionProperty.FAILS_EXPLICITLY)
                        ? new Call(Operators.CALL_SITE, List.of(call, Calls.bigint(nextId++)), call.type())
                        : null);
    }
}
