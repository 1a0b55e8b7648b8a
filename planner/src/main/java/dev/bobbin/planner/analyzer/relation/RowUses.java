package dev.bobbin.planner.analyzer.relation;

import com.google.common.collect.Sets;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzed.Subqueries;
import java.util.List;
import java.util.Set;

/** Tells the nodes of a view whose rows become its rows from those whose rows can decide about other rows. */
final class RowUses {
    private final Set<AnalyzedNode> joinedNodes = Sets.newIdentityHashSet();
    private final Set<AnalyzedNode> testNodes = Sets.newIdentityHashSet();
    private final ExpressionWalker joinedWalker;
    private final ExpressionWalker testWalker;

    RowUses(AnalyzedNode root, Subqueries subqueries) {
        joinedWalker = new ExpressionWalker(subqueries, _ -> {}, this::addJoinedNode, _ -> {});
        testWalker = new ExpressionWalker(subqueries, _ -> {}, testNodes::add, _ -> {});
        new ExpressionWalker(subqueries, _ -> {}, this::addNode, _ -> {}).visitNode(root);
    }

    /** Returns whether {@code node} is in a sub-query, or in an aggregation or a window whose results are joined to other rows. */
    boolean isTest(AnalyzedNode node) {
        return testNodes.contains(node);
    }

    boolean isJoined(AnalyzedNode node) {
        return joinedNodes.contains(node);
    }

    private void addNode(AnalyzedNode node) {
        switch (node) {
            case AnalyzedNode.Project project -> project.expressions().forEach(testWalker::visitExpression);
            case AnalyzedNode.Filter filter -> testWalker.visitExpression(filter.predicate());
            case AnalyzedNode.Join join -> {
                testWalker.visitExpression(join.condition());
                List.of(join.left(), join.right()).forEach(joinedWalker::visitNode);
            }
            case AnalyzedNode.LateralJoin join -> {
                joinedWalker.visitNode(join.left());
                testWalker.visitNode(join.right());
            }
            case AnalyzedNode.SetOperation operation
            when operation.operator() != AnalyzedNode.SetOperator.UNION ->
                operation.inputs().forEach(testWalker::visitNode);
            default -> {}
        }
    }

    private void addJoinedNode(AnalyzedNode node) {
        joinedNodes.add(node);
        switch (node) {
            case AnalyzedNode.Aggregate aggregate -> testWalker.visitNode(aggregate.input());
            case AnalyzedNode.Window window -> testWalker.visitNode(window.input());
            default -> {}
        }
    }
}
