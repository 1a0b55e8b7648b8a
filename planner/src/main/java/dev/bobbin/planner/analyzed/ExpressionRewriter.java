package dev.bobbin.planner.analyzed;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Lambda;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces sub-expressions from the root downwards. */
public final class ExpressionRewriter {
    private ExpressionRewriter() {}

    /** Applies {@code replacement}, and descends into the expressions for which it returns null. An unchanged call keeps its identity. */
    @SuppressWarnings("ReferenceEquality")
    public static Expression rewrite(Expression expression, Function<Expression, @Nullable Expression> replacement) {
        ThreadControl.yieldIfNeeded();
        Expression replaced = replacement.apply(expression);
        if (replaced != null) {
            return replaced;
        }
        if (expression instanceof Lambda lambda) {
            Expression body = rewrite(lambda.body(), replacement);
            return body == lambda.body() ? lambda : new Lambda(lambda.depth(), lambda.parameterTypes(), body);
        }
        if (expression instanceof Call call) {
            List<Expression> arguments = new ArrayList<>(call.arguments().size());
            boolean changed = false;
            for (Expression argument : call.arguments()) {
                arguments.add(rewrite(argument, replacement));
                changed |= arguments.getLast() != argument;
            }
            return changed ? new Call(call.name(), arguments, call.type()) : call;
        }
        return expression;
    }
}
