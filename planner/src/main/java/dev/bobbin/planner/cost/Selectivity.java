package dev.bobbin.planner.cost;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Comparison;
import java.util.List;

/** Estimates the fraction of rows that satisfy a predicate from column estimates, where there is no sample. */
final class Selectivity {
    private static final double RANGE = 1.0 / 3;
    private static final double PATTERN = 0.1;
    private static final double UNKNOWN = 0.5;
    private static final double MIN_NULL_FRACTION = 0.01;

    private Selectivity() {}

    static double estimate(List<Expression> conjuncts, NodeEstimate input) {
        return conjuncts.stream()
                .mapToDouble(conjunct -> estimate(conjunct, input))
                .reduce(1, (first, second) -> first * second);
    }

    /** Conjuncts on the same column are not independent: one that lists the column's values implies the others. */
    static double estimateOnOneColumn(List<Expression> conjuncts, NodeEstimate input) {
        return conjuncts.stream()
                .filter(Selectivity::listsValues)
                .mapToDouble(conjunct -> estimate(conjunct, input))
                .min()
                .orElseGet(() -> estimate(conjuncts, input));
    }

    static boolean listsValues(Expression conjunct) {
        return Calls.isCall(conjunct, Operators.EQUAL) || Calls.isCall(conjunct, Operators.IN);
    }

    static double estimate(Expression predicate, NodeEstimate input) {
        if (!(predicate instanceof Call call)) {
            return 1 / input.estimate(predicate).distinctCount();
        }
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case Operators.AND, Operators.TRUE_OR_ERROR, Operators.SPECULATIVE, Operators.UNCHECKED ->
                estimate(arguments, input);
            case Operators.OR ->
                1
                        - arguments.stream()
                                .mapToDouble(argument -> 1 - estimate(argument, input))
                                .reduce(1, (first, second) -> first * second);
            case Operators.NOT -> Math.max(PATTERN, 1 - estimate(arguments.getFirst(), input));
            case Operators.IS_NULL ->
                Math.max(MIN_NULL_FRACTION, input.estimate(arguments.getFirst()).nullFraction());
            case Operators.EQUAL, Operators.NOT_DISTINCT -> estimateEquality(arguments, input);
            case Operators.NOT_EQUAL -> Math.max(UNKNOWN, 1 - estimateEquality(arguments, input));
            case Operators.IN ->
                Math.min(
                        1,
                        (arguments.size() - 1)
                                / input.estimate(arguments.getFirst()).distinctCount());
            case Operators.IS_ERROR -> 0;
            case Operators.RAISE -> 1;
            case Operators.LIKE -> PATTERN;
            default -> Comparison.find(call.name()).isPresent() ? RANGE : UNKNOWN;
        };
    }

    private static double estimateEquality(List<Expression> arguments, NodeEstimate input) {
        if (arguments.get(0).equals(arguments.get(1))) {
            return 1;
        }
        return 1
                / Math.max(
                        input.estimate(arguments.get(0)).distinctCount(),
                        input.estimate(arguments.get(1)).distinctCount());
    }
}
