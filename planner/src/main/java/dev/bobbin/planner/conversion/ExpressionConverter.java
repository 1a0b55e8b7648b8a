package dev.bobbin.planner.conversion;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.decorrelation.SubqueryPlanner;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Comparison;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnnestNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the expressions of one relational operator, and joins their sub-queries to its inputs. */
final class ExpressionConverter {
    private final NodeConverter nodeConverter;
    private final SymbolScope scope;
    private final List<LogicalNode> inputs;
    private final Map<Expression, Expression> subqueryValues = new HashMap<>();
    private boolean precedesSubquery;

    ExpressionConverter(NodeConverter nodeConverter, SymbolScope scope, LogicalNode... inputs) {
        this.nodeConverter = nodeConverter;
        this.scope = scope;
        this.inputs = new ArrayList<>(List.of(inputs));
    }

    /** Returns an input with the sub-queries of the expressions that were converted so far. */
    LogicalNode getInput(int index) {
        return inputs.get(index);
    }

    /** @param precedesSubquery whether a later conjunct has a sub-query, which can drop the rows for which those of {@code predicate} fail */
    void addFilter(Expression predicate, boolean precedesSubquery) {
        this.precedesSubquery = precedesSubquery;
        LogicalNode outer = inputs.getFirst();
        List<Expression> conjuncts = Expressions.splitConjuncts(convert(predicate));
        if (precedesSubquery) {
            inputs.set(0, markJoins(inputs.getFirst(), outer));
        }
        inputs.set(0, FilterNode.create(inputs.getFirst(), conjuncts));
    }

    /** Defers the errors of the operators that join sub-queries to {@code outer}. The decorrelation has marked their right inputs. */
    @SuppressWarnings("ReferenceEquality")
    private static LogicalNode markJoins(LogicalNode node, LogicalNode outer) {
        if (node == outer) {
            return node;
        }
        LogicalNode marked = switch (node) {
            case JoinNode join -> join.withSides(markJoins(join.left(), outer), join.right());
            case FilterNode _, ComputeNode _, UnnestNode _ -> node.rewriteInputs(input -> markJoins(input, outer));
            default -> node;
        };
        return Speculation.rewriteExpressions(marked, Speculation.SPECULATIVE::markExpression);
    }

    Expression convert(Expression expression) {
        Expression converted = nodeConverter.simplify(
                ExpressionRewriter.rewrite(nodeConverter.getCallSites().assignIds(expression), this::replace));
        return nodeConverter.hasSecureView()
                ? ExpressionRewriter.rewrite(converted, ExpressionConverter::restrictToRowValues)
                : converted;
    }

    /** A column keeps its dictionary through filters and joins, with the values of the rows that a view hides. */
    private static @Nullable Expression restrictToRowValues(Expression expression) {
        return expression instanceof Call call && !CallProperties.neverFails(call)
                ? Expressions.replaceColumns(
                        call, column -> new Call(Operators.ROW_VALUE, List.of(column), column.type()))
                : null;
    }

    private @Nullable Expression replace(Expression expression) {
        if (expression instanceof ColumnReference symbol) {
            return scope.resolve(symbol.index());
        }
        Subquery subquery = nodeConverter.getSubqueries().find(expression);
        if (subquery == null) {
            return null;
        }
        Expression value = subqueryValues.get(expression);
        if (value == null) {
            value = planSubquery(
                    subquery, convert(Expressions.getChildren(expression).getLast()));
            subqueryValues.put(expression, value);
        }
        return value;
    }

    /** @param operand the value that a quantified sub-query's rows are compared with */
    private Expression planSubquery(Subquery subquery, Expression operand) {
        LogicalRelation query = nodeConverter.convert(subquery.root(), scope, false);
        int index = findInput(
                Columns.union(LogicalNodes.getReferencedIds(query.node()), Expressions.getReferencedColumns(operand)));
        LogicalNode outer = inputs.get(index);
        SubqueryPlanner planner = new SubqueryPlanner(nodeConverter.getAllocator(), precedesSubquery);
        String comparison = subquery.kind().getComparison();
        SubqueryPlanner.Planned planned;
        if (comparison != null) {
            planned = planner.planAny(
                    outer,
                    operand,
                    Comparison.find(comparison).orElseThrow(),
                    subquery.kind().isNegated(),
                    query);
        } else if (subquery.kind() == Subquery.Kind.EXISTS) {
            planned = planner.planExists(outer, query.node());
        } else {
            planned = planner.planScalar(outer, query);
        }
        inputs.set(index, planned.node());
        return planned.value();
    }

    /** Returns the index of the only input that has any of the columns {@code ids}, or 0 if none has. */
    private int findInput(BitSet ids) {
        return inputs.size() > 1 && inputs.get(1).getOutputIds().intersects(ids) ? 1 : 0;
    }
}
