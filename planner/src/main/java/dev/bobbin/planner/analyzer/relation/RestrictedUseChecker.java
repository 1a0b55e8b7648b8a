package dev.bobbin.planner.analyzer.relation;

import com.google.common.collect.Sets;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.JoinKind;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a rule, or a view of a denied table, uses a filtered or masked table only to restrict rows. Each allowed node returns a subset of
 * the rows that it would return without the restrictions, with equal values in all but the masked symbols.
 */
final class RestrictedUseChecker {
    private final DefinitionInputs inputs;
    private final Subqueries subqueries;
    private final BitSet maskedSymbols = new BitSet();
    private final IdentityHashMap<AnalyzedNode, Boolean> isFilteredByNode = new IdentityHashMap<>();
    private final Set<Expression> checkedCalls = Sets.newIdentityHashSet();

    /** The first use that is not allowed. */
    private @Nullable String deniedUse;

    RestrictedUseChecker(DefinitionInputs inputs, Subqueries subqueries) {
        this.inputs = inputs;
        this.subqueries = subqueries;
    }

    void checkRule(Expression rule, boolean isFilter, AnalyzedNode source) {
        visitNode(source);
        // A source that reads a denied table has passed checkView. The user can run the query of any other source.
        deniedUse = null;
        if (isFilter) {
            visitCondition(rule);
        } else {
            visitProjection(rule);
        }
        reportDeniedUse(isFilter ? "the rule a filter_environment" : "the column a mask_environment");
    }

    void checkView(AnalyzedNode view) {
        visitNode(view);
        reportDeniedUse("the view's access rule a view_environment");
    }

    private void reportDeniedUse(String remedy) {
        if (deniedUse != null) {
            inputs.addDeviation(
                    "uses a table that has a row filter or a mask for the user in %s. Such a table may only restrict rows, through an inner join, IN or EXISTS on unmasked columns. Otherwise give %s"
                            .formatted(deniedUse, remedy));
        }
    }

    /** Returns whether a row filter can remove rows of {@code node}. */
    private boolean visitNode(AnalyzedNode node) {
        ThreadControl.yieldIfNeeded();
        Boolean isFiltered = isFilteredByNode.get(node);
        if (isFiltered == null) {
            isFiltered = checkOperator(node) || inputs.isFilteredRelation(node);
            inputs.listMaskedColumns(node).forEach(column -> maskedSymbols.set(column.index()));
            isFilteredByNode.put(node, isFiltered);
        }
        return isFiltered;
    }

    private boolean checkOperator(AnalyzedNode node) {
        return switch (node) {
            case AnalyzedNode.Scan _, AnalyzedNode.Values _ -> false;
            case AnalyzedNode.SecureView view -> visitNode(view.input());
            case AnalyzedNode.EvaluatedOnce once -> visitNode(once.input());
            case AnalyzedNode.Project project ->
                defineSymbols(project.outputs(), project.input(), project.expressions());
            case AnalyzedNode.Reference(AnalyzedNode target, var outputs) ->
                defineSymbols(outputs, target, target.outputs());
            case AnalyzedNode.Filter filter -> {
                boolean isFiltered = visitNode(filter.input());
                yield visitCondition(filter.predicate()) || isFiltered;
            }
            case AnalyzedNode.Join join -> checkJoin(join.kind(), join.left(), join.right(), join.condition());
            case AnalyzedNode.LateralJoin join ->
                checkJoin(join.outer() ? JoinKind.LEFT : JoinKind.INNER, join.left(), join.right(), Expression.TRUE);
            case AnalyzedNode.Unnest unnest -> {
                boolean isFiltered = visitNode(unnest.input());
                denyIf(hasMaskedSymbol(unnest.collections()), "UNNEST");
                yield isFiltered;
            }
            case AnalyzedNode.Aggregate aggregate -> {
                boolean isFiltered = visitNode(aggregate.input());
                // Without calls, it is a DISTINCT.
                denyIf(
                        hasMaskedSymbol(aggregate.keys())
                                || aggregate.calls().stream().anyMatch(call -> isFiltered || readsMaskedSymbol(call)),
                        "an aggregation");
                yield isFiltered;
            }
            case AnalyzedNode.Window window -> {
                denyIf(
                        visitNode(window.input())
                                || hasMaskedSymbol(window.input().outputs()),
                        "a window");
                yield false;
            }
            case AnalyzedNode.Sort sort -> {
                boolean isFiltered = visitNode(sort.input());
                // A limit of an enclosing query follows this order.
                denyIf(hasMaskedKey(sort.keys()), "an ORDER BY on a masked column");
                denyIf(isFiltered && (sort.limit() != null || sort.offset() > 0), "a LIMIT or an OFFSET");
                yield isFiltered;
            }
            case AnalyzedNode.SetOperation operation -> {
                boolean isFiltered = visitAll(
                        operation.inputs(), input -> defineSymbols(operation.outputs(), input, input.outputs()));
                boolean isMasked = hasMaskedSymbol(operation.outputs());
                denyIf(
                        operation.operator() == SetOperator.UNION
                                ? isMasked && operation.distinct()
                                : isMasked || isFiltered,
                        operation.operator().name());
                yield isFiltered;
            }
        };
    }

    private boolean checkJoin(JoinKind kind, AnalyzedNode left, AnalyzedNode right, Expression condition) {
        boolean isLeftFiltered = visitNode(left);
        boolean isRightFiltered = visitNode(right);
        boolean isConditionFiltered = visitCondition(condition);
        // A lost match would add a row of nulls.
        denyIf(
                switch (kind) {
                    case INNER -> false;
                    case LEFT -> isRightFiltered || isConditionFiltered;
                    case RIGHT -> isLeftFiltered || isConditionFiltered;
                    case FULL -> isLeftFiltered || isRightFiltered || isConditionFiltered;
                },
                "an outer join");
        return isLeftFiltered || isRightFiltered || isConditionFiltered;
    }

    private boolean defineSymbols(
            List<ColumnReference> symbols, AnalyzedNode input, List<? extends Expression> values) {
        boolean isFiltered = visitNode(input);
        for (int index = 0; index < symbols.size(); index++) {
            if (visitProjection(values.get(index))) {
                maskedSymbols.set(symbols.get(index).index());
            }
        }
        return isFiltered;
    }

    /** Returns whether {@code value} is a function of one masked symbol alone, which can show no other column. */
    private boolean visitProjection(Expression value) {
        BitSet symbols = maskedSymbols.isEmpty() ? maskedSymbols : subqueries.getReferencedSymbols(value);
        if (symbols.cardinality() == 1 && symbols.intersects(maskedSymbols) && !Subqueries.containsSubquery(value)) {
            return true;
        }
        checkUnrestricted(value);
        return false;
    }

    /** Returns whether a row filter can make {@code condition} stop being true. */
    private boolean visitCondition(Expression condition) {
        if (condition instanceof Call call
                && (call.name().equals(Operators.AND) || call.name().equals(Operators.OR))) {
            return visitAll(call.arguments(), this::visitCondition);
        }
        Subquery subquery = subqueries.find(condition);
        if (subquery != null && (subquery.kind() == Subquery.Kind.IN || subquery.kind() == Subquery.Kind.EXISTS)) {
            return visitSubquery(condition, subquery);
        }
        checkUnrestricted(condition);
        return false;
    }

    /** Returns whether a row filter can remove rows of {@code subquery}. */
    private boolean visitSubquery(Expression call, Subquery subquery) {
        Expressions.getChildren(call).forEach(this::checkUnrestricted);
        boolean isFiltered = visitNode(subquery.root());
        if (subquery.kind() != Subquery.Kind.EXISTS) {
            subquery.root().outputs().forEach(this::checkUnrestricted);
        }
        return isFiltered;
    }

    private void checkUnrestricted(Expression value) {
        if (value instanceof Call && !checkedCalls.add(value)) {
            return;
        }
        Subquery subquery = subqueries.find(value);
        if (subquery != null) {
            denyIf(visitSubquery(value, subquery), "a sub-query that is negated or computes a value");
        } else if (value instanceof ColumnReference symbol) {
            denyIf(maskedSymbols.get(symbol.index()), "a condition or a computation on a masked column");
        } else {
            Expressions.getChildren(value).forEach(this::checkUnrestricted);
        }
    }

    private boolean readsMaskedSymbol(AnalyzedNode.AggregateCall call) {
        return hasMaskedSymbol(call.arguments())
                || hasMaskedKey(call.orderBy())
                || (call.filter() != null && maskedSymbols.get(call.filter().index()));
    }

    private boolean hasMaskedKey(List<AnalyzedNode.Ordering> keys) {
        return keys.stream().anyMatch(key -> maskedSymbols.get(key.symbol().index()));
    }

    private boolean hasMaskedSymbol(List<ColumnReference> symbols) {
        return symbols.stream().anyMatch(symbol -> maskedSymbols.get(symbol.index()));
    }

    private void denyIf(boolean isDenied, String use) {
        if (isDenied && deniedUse == null) {
            deniedUse = use;
        }
    }

    /** Like {@code anyMatch}, without its short circuit. */
    private static <T> boolean visitAll(List<T> elements, Predicate<T> visitor) {
        boolean isFiltered = false;
        for (T element : elements) {
            isFiltered |= visitor.test(element);
        }
        return isFiltered;
    }
}
