package dev.bobbin.planner.logical;

import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A relation that is computed once, however many {@link SharedNode}s read it. It is a plan of its own: no rewrite of a
 * reader changes it, and its column IDs are not visible to the readers. Instances are compared by identity.
 */
public final class SharedRelation {
    private final LogicalRelation rows;
    private final List<ColumnReference> outerColumns;
    private final long nodeCount;

    public SharedRelation(LogicalRelation rows) {
        LogicalNodes.checkNodeCount(rows.node());
        this.rows = rows;
        Set<ColumnReference> unresolved = new LinkedHashSet<>();
        addOuterColumns(rows.node(), unresolved);
        outerColumns = List.copyOf(unresolved);
        nodeCount = LogicalNodes.countNodes(rows.node());
    }

    private static void addOuterColumns(LogicalNode node, Set<ColumnReference> target) {
        BitSet inputIds = new BitSet();
        for (LogicalNode input : node.getInputs()) {
            addOuterColumns(input, target);
            inputIds.or(input.getOutputIds());
        }
        node.getExpressions().stream()
                .flatMap(expression -> Columns.listReferences(expression).stream())
                .filter(column -> !inputIds.get(column.index()))
                .forEach(target::add);
    }

    public LogicalRelation getRows() {
        return rows;
    }

    /** Returns the columns of enclosing queries that the relation reads. After decorrelation there are none. */
    public List<ColumnReference> getOuterColumns() {
        return outerColumns;
    }

    long getNodeCount() {
        return nodeCount;
    }
}
