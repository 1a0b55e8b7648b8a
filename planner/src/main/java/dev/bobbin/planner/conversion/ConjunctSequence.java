package dev.bobbin.planner.conversion;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ExpressionProperties;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Orders the conjuncts of a filter, each of whose sub-queries is joined to the rows that the earlier conjuncts keep. */
final class ConjunctSequence {
    private ConjunctSequence() {}

    /**
     * Sub-queries follow the plain conjuncts, which then filter the domain of a correlation. A conjunct that can reject
     * ordinary values comes last, and a copy of it that cannot fail drops rows before the sub-queries. A possible join key
     * precedes the sub-queries itself, since its copy is no equality and would make each domain a cross product.
     */
    static List<Expression> listConjuncts(Expression predicate) {
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
        if (!Subqueries.containsSubquery(predicate)) {
            return conjuncts;
        }
        Stream<Expression> copies = conjuncts.stream()
                .filter(conjunct -> !Subqueries.containsSubquery(conjunct)
                        && ExpressionProperties.canDefer(conjunct)
                        && !isJoinKey(conjunct))
                .map(Calls::acceptFailingRows);
        return Stream.concat(conjuncts.stream(), copies)
                .sorted(Comparator.comparing((Expression conjunct) ->
                                CallProperties.rejectsOrdinaryValues(conjunct) && !isJoinKey(conjunct))
                        .thenComparing(Subqueries::containsSubquery)
                        .thenComparing(CallProperties::rejectsOrdinaryValues))
                .toList();
    }

    private static boolean isJoinKey(Expression conjunct) {
        return !Subqueries.containsSubquery(conjunct) && ExpressionProperties.canBeJoinKey(conjunct);
    }
}
