package dev.bobbin.planner.analyzed;

import com.google.common.collect.Sets;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Passes each scalar call of a query or an expression to a consumer once, those of its sub-queries included. */
public final class ExpressionWalker {
    private final Subqueries subqueries;
    private final Consumer<Expression.Call> consumer;
    private final Consumer<AnalyzedNode> nodeConsumer;
    private final Consumer<Expression.ColumnReference> symbolConsumer;
    private final Set<Object> visited = Sets.newIdentityHashSet();

    public ExpressionWalker(Subqueries subqueries, Consumer<Expression.Call> consumer) {
        this(subqueries, consumer, _ -> {}, _ -> {});
    }

    /** Also passes each node to {@code nodeConsumer} once, and the symbols in expressions to {@code symbolConsumer}. */
    public ExpressionWalker(
            Subqueries subqueries,
            Consumer<Expression.Call> consumer,
            Consumer<AnalyzedNode> nodeConsumer,
            Consumer<Expression.ColumnReference> symbolConsumer) {
        this.symbolConsumer = symbolConsumer;
        this.nodeConsumer = nodeConsumer;
        this.subqueries = subqueries;
        this.consumer = consumer;
    }

    public void visitNode(AnalyzedNode node) {
        if (!visited.add(node)) {
            return;
        }
        nodeConsumer.accept(node);
        List<AnalyzedNode> inputs = switch (node) {
            case AnalyzedNode.Scan _ -> List.of();
            case AnalyzedNode.Values values -> {
                values.rows().forEach(row -> row.forEach(this::visitExpression));
                yield List.of();
            }
            case AnalyzedNode.Project project -> {
                project.expressions().forEach(this::visitExpression);
                yield List.of(project.input());
            }
            case AnalyzedNode.Filter filter -> {
                visitExpression(filter.predicate());
                yield List.of(filter.input());
            }
            case AnalyzedNode.Join join -> {
                visitExpression(join.condition());
                yield List.of(join.left(), join.right());
            }
            case AnalyzedNode.LateralJoin join -> List.of(join.left(), join.right());
            case AnalyzedNode.Aggregate aggregate -> List.of(aggregate.input());
            case AnalyzedNode.Window window -> List.of(window.input());
            case AnalyzedNode.Unnest unnest -> List.of(unnest.input());
            case AnalyzedNode.Sort sort -> List.of(sort.input());
            case AnalyzedNode.SetOperation operation -> operation.inputs();
            case AnalyzedNode.Reference reference -> List.of(reference.target());
            case AnalyzedNode.SecureView view -> List.of(view.input());
            case AnalyzedNode.EvaluatedOnce once -> List.of(once.input());
        };
        inputs.forEach(this::visitNode);
    }

    public void visitExpression(Expression expression) {
        if (!visited.add(expression)) {
            return;
        }
        Subquery subquery = subqueries.find(expression);
        if (subquery != null) {
            visitNode(subquery.root());
        } else if (expression instanceof Expression.Call call) {
            consumer.accept(call);
        } else if (expression instanceof Expression.ColumnReference symbol) {
            symbolConsumer.accept(symbol);
        }
        Expressions.getChildren(expression).forEach(this::visitExpression);
    }
}
