package dev.bobbin.planner.rewrite;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.WindowNode;
import java.util.BitSet;

/** Turns an outer join into an inner or one-sided one if an operator above it drops the rows that it pads with nulls. */
public final class OuterJoinSimplifier {
    private OuterJoinSimplifier() {}

    public static LogicalNode simplify(LogicalNode root) {
        return simplify(root, new BitSet());
    }

    /** @param rejected the IDs of the outputs in which a null makes a row irrelevant */
    private static LogicalNode simplify(LogicalNode node, BitSet rejected) {
        ThreadControl.yieldIfNeeded();
        if (node instanceof JoinNode join) {
            return simplifyJoin(join, rejected);
        }
        BitSet inputRejected = switch (node) {
            case FilterNode filter ->
                Columns.union(rejected, ExpressionProperties.getNullRejectedIds(filter.conjuncts()));
            case ComputeNode compute -> {
                BitSet ids = (BitSet) rejected.clone();
                compute.assignments().stream()
                        .filter(assignment -> rejected.get(assignment.output().index()))
                        .forEach(assignment ->
                                ids.or(ExpressionProperties.getNullPropagatingIds(assignment.expression())));
                yield ids;
            }
            case AggregateNode aggregate -> Columns.intersect(rejected, Columns.getIds(aggregate.keys()));
            case WindowNode window -> Columns.intersect(rejected, Columns.getIds(window.partitionKeys()));
            case BarrierNode barrier -> barrier.isClosed() ? new BitSet() : rejected;
            case ExpandNode _, UnnestNode _, MaterializeNode _ -> rejected;
            default -> new BitSet();
        };
        return node.rewriteInputs(input -> simplify(input, inputRejected));
    }

    private static LogicalNode simplifyJoin(JoinNode join, BitSet rejected) {
        boolean rejectsLeft = join.left().getOutputIds().intersects(rejected);
        boolean rejectsRight = join.right().getOutputIds().intersects(rejected);
        if (join.kind() == JoinKind.FULL && rejectsLeft) {
            return simplifyJoin(new JoinNode(JoinKind.LEFT, join.left(), join.right(), join.conjuncts()), rejected);
        }
        if (join.kind() == JoinKind.FULL && rejectsRight) {
            return simplifyJoin(new JoinNode(JoinKind.LEFT, join.right(), join.left(), join.conjuncts()), rejected);
        }
        if (join.kind() == JoinKind.LEFT && rejectsRight) {
            return simplifyJoin(new JoinNode(JoinKind.INNER, join.left(), join.right(), join.conjuncts()), rejected);
        }
        BitSet unmatched = Columns.union(rejected, ExpressionProperties.getNullRejectedIds(join.conjuncts()));
        return join.withSides(
                simplify(join.left(), join.kind().requiresMatch() ? unmatched : rejected),
                simplify(join.right(), join.kind() == JoinKind.FULL ? rejected : unmatched));
    }
}
