package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.expression.Evaluator;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.Speculation;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Handles join keys such as {@code a.day = b.day + 1}, which need no deferred error: a sum that overflows equals no value of its
 * type, so the exact result is that its row has no match.
 */
final class OverflowingKeys {
    private static final Set<String> EXACT_OPERATIONS =
            Set.of(Operators.ADD, Operators.SUBTRACT, Operators.MULTIPLY, "date_add");

    private OverflowingKeys() {}

    /** Returns {@code join} with null for such an overflow, unless nothing else can drop the row. */
    static JoinNode catchOverflows(JoinNode join, DeferralScope scope, Evaluator evaluator) {
        if ((scope == DeferralScope.NONE && join.conjuncts().size() == 1)
                || join.conjuncts().stream().noneMatch(CallProperties::canRejectValues)) {
            return join;
        }
        BitSet leftIds = join.left().getOutputIds();
        BitSet rightIds = join.right().getOutputIds();
        return join.withConjuncts(join.conjuncts().stream()
                .map(conjunct -> Equality.find(conjunct, leftIds, rightIds)
                        .map(key -> CallProperties.canRejectValues(key.left()) ? key.swap() : key)
                        .filter(key -> !key.nullsEqual()
                                && !CallProperties.canRejectValues(key.left())
                                && failsOnlyOutOfRange(key.right(), evaluator))
                        .map(key ->
                                new Equality(key.left(), ErrorColumn.catchErrors(key.right()), false).toExpression())
                        .orElse(conjunct))
                .toList());
    }

    private static boolean failsOnlyOutOfRange(Expression key, Evaluator evaluator) {
        if (!(Speculation.removeMarks(key) instanceof Call call)
                || !EXACT_OPERATIONS.contains(call.name())
                || !CallProperties.canRejectArguments(call)
                || call.arguments().stream().anyMatch(CallProperties::canRejectValues)) {
            return false;
        }
        if (Types.isNumeric(call.type())) {
            return true;
        }
        // A unit or an interval can be invalid for the type, and then fails for the epoch too.
        Expression epoch = Calls.cast(new Literal(SimpleType.DATE, Value.of(0)), call.type());
        List<Expression> arguments =
                Lists.transform(call.arguments(), argument -> argument.type().equals(call.type()) ? epoch : argument);
        return (call.type() == SimpleType.DATE || call.type() instanceof TimestampType)
                && Columns.getIds(arguments).isEmpty()
                && evaluator.fold(new Call(call.name(), arguments, call.type())).isPresent();
    }
}
