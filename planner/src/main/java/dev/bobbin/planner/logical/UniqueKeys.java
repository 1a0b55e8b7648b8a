package dev.bobbin.planner.logical;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.BitSet;
import java.util.List;

/** Proves uniqueness from the structure of a plan. Tables declare no keys, and statistics are no proof. */
public final class UniqueKeys {
    private UniqueKeys() {}

    /** Returns whether no two rows of {@code node} are equal in the columns {@code ids}. */
    public static boolean isUnique(LogicalNode node, BitSet ids) {
        ThreadControl.yieldIfNeeded();
        return switch (node) {
            case AggregateNode aggregate -> Columns.containsAll(ids, Columns.getIds(aggregate.keys()));
            case ValuesNode values -> values.rows().size() <= 1;
            case FilterNode filter -> isUnique(filter.input(), ids);
            case BarrierNode _, MaterializeNode _ -> isUnique(node.getInputs().getFirst(), ids);
            case ComputeNode compute -> isUnique(compute.input(), ids);
            case WindowNode window -> isUnique(window.input(), ids);
            case SortLimitNode limit -> limit.count() <= 1 || isUnique(limit.input(), ids);
            case JoinNode join ->
                join.kind() != JoinKind.FULL
                        && isUnique(join.left(), ids)
                        && (!join.kind().hasRightColumns() || hasAtMostOneMatch(join));
            case ScanNode _, SharedNode _, UnionNode _, ExpandNode _, UnnestNode _ -> false;
        };
    }

    /** Returns whether each left row of {@code join} matches at most one right row. */
    public static boolean hasAtMostOneMatch(JoinNode join) {
        List<Expression> keys = join.getEqualities().stream()
                .map(Equality::right)
                .filter(ColumnReference.class::isInstance)
                .toList();
        return isUnique(join.right(), Columns.getIds(keys));
    }
}
