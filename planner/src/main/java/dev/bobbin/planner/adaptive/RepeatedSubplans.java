package dev.bobbin.planner.adaptive;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.Materialize;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.RangeWindow;
import dev.bobbin.plan.node.Sort;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Window;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the subtrees that occur more than once in a plan and cost more to compute than to save. This only saves work: the
 * subtrees that must have the same rows are below a {@link Materialize}.
 */
final class RepeatedSubplans {
    private static final double MAX_JOIN_SELECTIVITY = 0.25;

    private final Map<PlanNode, PlanNode> firstOccurrences = new HashMap<>();
    private final IdentityHashMap<PlanNode, PlanNode> firstOccurrenceByRepeat = new IdentityHashMap<>();

    RepeatedSubplans(PlanNode root) {
        visitNode(root);
    }

    /** Returns the first occurrence of {@code node} if it is repeated. Only in that one are the inner repeats known. */
    Optional<PlanNode> findFirstOccurrence(PlanNode node) {
        return Optional.ofNullable(firstOccurrenceByRepeat.get(node));
    }

    private void visitNode(PlanNode node) {
        ThreadControl.yieldIfNeeded();
        PlanNode first =
                node instanceof Materialize || isCostly(node) ? firstOccurrences.putIfAbsent(node, node) : null;
        if (first == null) {
            node.getInputs().forEach(this::visitNode);
        } else {
            firstOccurrenceByRepeat.put(first, first);
            firstOccurrenceByRepeat.put(node, first);
        }
    }

    private static boolean isCostly(PlanNode node) {
        return switch (node) {
            case Aggregate _, Window _, RangeWindow _, Sort _, Limit _ -> true;
            case Join join ->
                join.estimatedRowCount()
                        <= MAX_JOIN_SELECTIVITY
                                * PlanTrees.streamNodes(join)
                                        .mapToDouble(
                                                leaf -> leaf instanceof TableScan scan ? scan.estimatedRowCount() : 0)
                                        .sum();
            // Saving the output of these operators keeps each reader from repeating their work, and a filter also
            // shrinks
            // the output.
            case Filter _, Project _ -> isCostly(node.getInputs().getFirst());
            default -> false;
        };
    }
}
