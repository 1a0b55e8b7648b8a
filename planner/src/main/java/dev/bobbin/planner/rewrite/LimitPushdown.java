package dev.bobbin.planner.rewrite;

import com.google.common.math.LongMath;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.SortLimitNode;
import java.util.BitSet;
import java.util.List;

/** Repeats a limit or a top-N on the left input of a left or mark join, each of whose rows gives at least one output row. */
public final class LimitPushdown {
    /** A larger limit is not worth a second pass through one morsel. */
    private static final long MAX_ROW_COUNT = 100_000;

    private LimitPushdown() {}

    public static LogicalNode rewrite(LogicalNode root) {
        return LogicalNodes.rewriteBottomUp(root, node -> {
            if (!(node instanceof SortLimitNode limit)) {
                return node;
            }
            long rowCount = LongMath.saturatedAdd(limit.offset(), limit.count());
            return rowCount > MAX_ROW_COUNT
                    ? limit
                    : limit.withInput(push(limit.input(), limit.keys(), rowCount, false));
        });
    }

    private static LogicalNode push(LogicalNode node, List<OrderKey> keys, long rowCount, boolean belowJoin) {
        BitSet keyIds = Columns.getIds(OrderKey.getColumns(keys));
        if (node instanceof ComputeNode compute
                && Columns.containsAll(compute.input().getOutputIds(), keyIds)) {
            return compute.withInput(push(compute.input(), keys, rowCount, belowJoin));
        }
        if (node instanceof JoinNode join
                && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.MARK)
                && Columns.containsAll(join.left().getOutputIds(), keyIds)) {
            return join.withSides(push(join.left(), keys, rowCount, true), join.right());
        }
        return belowJoin && !LogicalNodes.hasExactlyOneRow(node) ? new SortLimitNode(node, keys, 0, rowCount) : node;
    }
}
