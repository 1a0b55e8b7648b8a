package dev.bobbin.planner.analyzer.change;

import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.logical.Calls;
import io.trino.sql.tree.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rejects an assigned value whose row fields an implicit coercion has displaced. A coercion matches fields by position and drops
 * the names by which the assignment would match them. Rows that do not reach the assigned value are not checked.
 */
public final class FieldOrderChecker {
    private final AnalysisContext context;
    private final ListMultimap<ColumnReference, Expression> sourcesBySymbol = ArrayListMultimap.create();
    private final Set<AnalyzedNode> visitedNodes = Sets.newIdentityHashSet();
    private final Set<ColumnReference> unnestedSymbols = new HashSet<>();

    /** Aggregations and windows merge equal expressions, so a coercion can be replaced by a CAST from elsewhere. */
    private boolean hasMergedExpressions;

    private FieldOrderChecker(AnalysisContext context) {
        this.context = context;
    }

    /** {@code value} reads the symbols of {@code input}, or those of table scans. */
    public static void checkValue(
            Expression value, AnalyzedNode input, Column column, Node node, AnalysisContext context) {
        if (!StoredValues.containsRow(column.type())) {
            return;
        }
        FieldOrderChecker checker = new FieldOrderChecker(context);
        checker.addSources(input);
        List<Expression> sources =
                ImmutableList.copyOf(Traverser.forGraph(checker::listRowSources).breadthFirst(value));
        boolean extractsRows = sources.stream().anyMatch(checker::extractsRow);
        for (Expression source : sources) {
            if (Calls.isCall(source, Operators.CAST) && !checker.isExplicitCast(source)) {
                Expression operand = Expressions.getChildren(source).getFirst();
                if (StoredValues.losesFieldOrder(operand.type(), source.type(), column.type(), extractsRows)) {
                    throw createError(
                            TYPE_MISMATCH,
                            node,
                            "The value for column '%s' of type %s combines a %s by position with rows of other field names. "
                                    + "Write the fields of each row in the column's order, or CAST the rows to the column's type to assign them by position",
                            column.name(),
                            column.type(),
                            operand.type());
                }
            }
        }
    }

    private boolean extractsRow(Expression expression) {
        return StoredValues.containsRow(expression.type())
                && (Calls.isCall(expression, Operators.FIELD)
                        || (expression instanceof ColumnReference symbol && unnestedSymbols.contains(symbol)));
    }

    private boolean isExplicitCast(Expression expression) {
        return Calls.isCall(expression, Operators.TRY_CAST)
                || (Calls.isCall(expression, Operators.CAST)
                        && !(hasMergedExpressions && StoredValues.hasUnnamedField(expression.type()))
                        && context.hasExplicitCast(
                                Expressions.getChildren(expression).getFirst().type(), expression.type()));
    }

    /** Returns the expressions whose rows can be part of the value of {@code expression}. */
    private List<Expression> listRowSources(Expression expression) {
        ThreadControl.yieldIfNeeded();
        Expression result = expression instanceof Expression.Lambda lambda ? lambda.body() : expression;
        if (!StoredValues.containsRow(result.type()) || isExplicitCast(expression)) {
            return List.of();
        }
        Subquery subquery = context.getSubqueries().find(expression);
        if (subquery != null) {
            addSources(subquery.root());
            return List.copyOf(subquery.root().outputs());
        }
        return expression instanceof ColumnReference symbol
                ? List.copyOf(sourcesBySymbol.get(symbol))
                : Expressions.getChildren(expression);
    }

    private void addSources(AnalyzedNode node) {
        ThreadControl.yieldIfNeeded();
        if (visitedNodes.add(node)) {
            addOwnSources(node).forEach(this::addSources);
        }
    }

    /** Records the sources of the symbols that {@code node} defines, and returns the inputs whose values it can return. */
    private List<AnalyzedNode> addOwnSources(AnalyzedNode node) {
        return switch (node) {
            // The types inside a secure view must not appear in an error.
            case AnalyzedNode.Scan _, AnalyzedNode.SecureView _ -> List.of();
            case AnalyzedNode.Values values -> {
                values.rows().forEach(row -> addRow(node, row));
                yield List.of();
            }
            case AnalyzedNode.Project project -> {
                addRow(node, project.expressions());
                yield List.of(project.input());
            }
            case AnalyzedNode.Aggregate aggregate -> {
                hasMergedExpressions = true;
                aggregate.calls().forEach(call -> sourcesBySymbol.putAll(call.output(), call.arguments()));
                yield List.of(aggregate.input());
            }
            case AnalyzedNode.Window window -> {
                hasMergedExpressions = true;
                window.calls().forEach(call -> sourcesBySymbol.putAll(call.output(), call.arguments()));
                yield List.of(window.input());
            }
            case AnalyzedNode.Unnest unnest -> {
                unnestedSymbols.addAll(unnest.results());
                unnest.results().forEach(result -> sourcesBySymbol.putAll(result, unnest.collections()));
                yield List.of(unnest.input());
            }
            case AnalyzedNode.SetOperation operation -> {
                List<AnalyzedNode> inputs = operation.operator() == AnalyzedNode.SetOperator.EXCEPT
                        ? operation.inputs().subList(0, 1)
                        : operation.inputs();
                inputs.forEach(input -> addRow(node, input.outputs()));
                yield inputs;
            }
            case AnalyzedNode.Reference reference -> {
                addRow(node, reference.target().outputs());
                yield List.of(reference.target());
            }
            case AnalyzedNode.Join join -> List.of(join.left(), join.right());
            case AnalyzedNode.LateralJoin join -> List.of(join.left(), join.right());
            case AnalyzedNode.Filter filter -> List.of(filter.input());
            case AnalyzedNode.Sort sort -> List.of(sort.input());
            case AnalyzedNode.EvaluatedOnce shared -> List.of(shared.input());
        };
    }

    private void addRow(AnalyzedNode node, List<? extends Expression> values) {
        Streams.forEachPair(node.outputs().stream(), values.stream(), sourcesBySymbol::put);
    }
}
