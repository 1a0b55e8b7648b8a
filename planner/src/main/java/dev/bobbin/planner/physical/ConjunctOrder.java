package dev.bobbin.planner.physical;

import dev.bobbin.core.type.Representation;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.LogicalNode;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Orders conjuncts so that those that drop the most rows for their cost come first, and those that can fail last. */
final class ConjunctOrder {
    private static final double TEXT_COLUMN_COST = 3;
    private static final double FUNCTION_COST = 8;

    private ConjunctOrder() {}

    static List<Expression> sort(LogicalNode input, List<Expression> conjuncts, Estimator estimator) {
        if (conjuncts.size() < 2) {
            return conjuncts;
        }
        // The conjuncts on the same columns stay together, since the bounds of a range are selective only as a pair.
        Map<BitSet, List<Expression>> groups = conjuncts.stream()
                .filter(ConjunctOrder::canReorder)
                .collect(Collectors.groupingBy(
                        Expressions::getReferencedColumns, LinkedHashMap::new, Collectors.toList()));
        record Ranked(List<Expression> conjuncts, double rank) {}
        List<Expression> sorted = groups.values().stream()
                .map(group -> new Ranked(
                        group,
                        (estimator.estimateSelectivity(input, group) - 1)
                                / group.stream()
                                        .mapToDouble(ConjunctOrder::getCost)
                                        .max()
                                        .orElseThrow()))
                .sorted(Comparator.comparingDouble(Ranked::rank))
                .flatMap(ranked -> ranked.conjuncts().stream())
                .toList();
        return Columns.concat(
                sorted,
                conjuncts.stream().filter(conjunct -> !canReorder(conjunct)).toList());
    }

    /** The conjuncts that can fail keep the order that error deferral gave them. */
    private static boolean canReorder(Expression conjunct) {
        return CallProperties.isDeterministic(conjunct) && !CallProperties.canFail(conjunct);
    }

    private static double getCost(Expression expression) {
        double cost = switch (expression) {
            case ColumnReference column ->
                column.type().getRepresentation() == Representation.BYTES ? TEXT_COLUMN_COST : 1;
            case Call call -> call.name().startsWith("$") && !call.name().equals(Operators.LIKE) ? 1 : FUNCTION_COST;
            default -> 0.01;
        };
        return cost
                + Expressions.getChildren(expression).stream()
                        .mapToDouble(ConjunctOrder::getCost)
                        .sum();
    }
}
