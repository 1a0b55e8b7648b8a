package dev.bobbin.planner.analyzed;

import com.google.common.collect.Sets;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import java.util.List;
import java.util.Set;

/** Finds calls that draw random values. {@code fail} is not deterministic either, but two equal calls of it are interchangeable. */
public final class RandomCalls {
    private final Subqueries subqueries;
    private final Set<AnalyzedNode> visitedNodes = Sets.newIdentityHashSet();

    private RandomCalls(Subqueries subqueries) {
        this.subqueries = subqueries;
    }

    /** Returns whether {@code expression} has such a call, also in its sub-queries and their views and WITH queries. */
    public static boolean containsRandomCall(Expression expression, Subqueries subqueries) {
        return new RandomCalls(subqueries).searchExpression(expression);
    }

    /** Returns whether {@code expression}, which has no sub-queries, has such a call. */
    public static boolean containsRandomCall(Expression expression) {
        return CallProperties.containsCall(expression, RandomCalls::isRandomCall);
    }

    public static boolean isRandomCall(Call call) {
        return FunctionRegistry.hasProperty(call.name(), FunctionProperty.NONDETERMINISTIC)
                && !FunctionRegistry.hasProperty(call.name(), FunctionProperty.FAILS_EXPLICITLY);
    }

    private boolean searchExpression(Expression expression) {
        return CallProperties.containsCall(expression, call -> {
            Subquery subquery = subqueries.find(call);
            return subquery == null ? isRandomCall(call) : searchNode(subquery.root());
        });
    }

    private boolean searchNode(AnalyzedNode node) {
        ThreadControl.yieldIfNeeded();
        return visitedNodes.add(node)
                && switch (node) {
                    case AnalyzedNode.Scan _ -> false;
                    case AnalyzedNode.Values values ->
                        values.rows().stream().flatMap(List::stream).anyMatch(this::searchExpression);
                    case AnalyzedNode.Project project ->
                        project.expressions().stream().anyMatch(this::searchExpression) || searchNode(project.input());
                    case AnalyzedNode.Filter filter ->
                        searchExpression(filter.predicate()) || searchNode(filter.input());
                    case AnalyzedNode.Join join ->
                        searchExpression(join.condition()) || searchNode(join.left()) || searchNode(join.right());
                    case AnalyzedNode.LateralJoin join -> searchNode(join.left()) || searchNode(join.right());
                    case AnalyzedNode.Aggregate aggregate -> searchNode(aggregate.input());
                    case AnalyzedNode.Window window -> searchNode(window.input());
                    case AnalyzedNode.Unnest unnest -> searchNode(unnest.input());
                    case AnalyzedNode.Sort sort -> searchNode(sort.input());
                    case AnalyzedNode.SetOperation operation ->
                        operation.inputs().stream().anyMatch(this::searchNode);
                    case AnalyzedNode.Reference reference -> searchNode(reference.target());
                    case AnalyzedNode.SecureView view -> searchNode(view.input());
                    case AnalyzedNode.EvaluatedOnce shared -> searchNode(shared.input());
                };
    }
}
