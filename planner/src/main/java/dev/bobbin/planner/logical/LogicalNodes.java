package dev.bobbin.planner.logical;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traversals of logical plans. */
public final class LogicalNodes {
    /** Each reader of a shared relation has a copy of its physical plan, so nested ones grow exponentially. */
    private static final int MAX_NODE_COUNT = 200_000;

    private LogicalNodes() {}

    public static boolean anyMatch(LogicalNode node, Predicate<LogicalNode> predicate) {
        ThreadControl.yieldIfNeeded();
        return predicate.test(node) || node.getInputs().stream().anyMatch(input -> anyMatch(input, predicate));
    }

    /** Counts the nodes of a shared relation once for each reader. */
    public static long countNodes(LogicalNode node) {
        return 1
                + (node instanceof SharedNode shared ? shared.source().getNodeCount() : 0)
                + node.getInputs().stream().mapToLong(LogicalNodes::countNodes).sum();
    }

    public static void checkNodeCount(LogicalNode root) {
        if (countNodes(root) > MAX_NODE_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "The plan exceeds the limit of %d operators".formatted(MAX_NODE_COUNT));
        }
    }

    public static LogicalNode rewriteBottomUp(LogicalNode node, UnaryOperator<LogicalNode> rewriter) {
        return rewriter.apply(node.rewriteInputs(input -> rewriteBottomUp(input, rewriter)));
    }

    /** Returns the IDs of the columns that {@code node} or any node below it reads. */
    public static BitSet getReferencedIds(LogicalNode node) {
        BitSet ids = Columns.getIds(node.getExpressions());
        node.getInputs().forEach(input -> ids.or(getReferencedIds(input)));
        return ids;
    }

    public static boolean isDeterministic(LogicalNode node) {
        return !anyMatch(node, each -> !each.getExpressions().stream().allMatch(CallProperties::isDeterministic));
    }

    public static boolean hasExactlyOneRow(LogicalNode node) {
        return switch (node) {
            case AggregateNode aggregate -> aggregate.keys().isEmpty();
            case ValuesNode values -> values.rows().size() == 1;
            case ComputeNode compute -> hasExactlyOneRow(compute.input());
            default -> false;
        };
    }

    public static LogicalNode renameAll(LogicalNode node, Map<ColumnReference, ColumnReference> mapping) {
        return rewriteBottomUp(node, each -> each.renameColumns(column -> mapping.getOrDefault(column, column)));
    }

    /** Returns an equivalent relation in which every column has a new ID. References to outer queries stay. */
    public static LogicalRelation copy(LogicalRelation relation, ColumnAllocator allocator) {
        Map<ColumnReference, ColumnReference> mapping = new HashMap<>();
        allocateCopies(relation.node(), allocator, mapping);
        return new LogicalRelation(
                renameAll(relation.node(), mapping),
                Columns.rename(relation.columns(), column -> mapping.getOrDefault(column, column)));
    }

    private static void allocateCopies(
            LogicalNode node, ColumnAllocator allocator, Map<ColumnReference, ColumnReference> mapping) {
        node.getInputs().forEach(input -> allocateCopies(input, allocator, mapping));
        node.getOutputs().forEach(output -> mapping.computeIfAbsent(output, _ -> allocator.allocate(output.type())));
    }
}
