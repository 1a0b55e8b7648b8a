package dev.bobbin.planner.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.ScanNode;

/** How often a plan scans each table. */
final class ScanCounts {
    private final Multiset<TableHandle> counts = HashMultiset.create();

    ScanCounts(LogicalNode root) {
        countScans(root);
    }

    private void countScans(LogicalNode node) {
        if (node instanceof ScanNode scan) {
            counts.add(scan.table().getHandle());
        }
        node.getInputs().forEach(this::countScans);
    }

    /** Such a subtree may be one use of a WITH query, which runs once only while its uses stay equal. */
    boolean hasRepeatedTable(LogicalNode subtree) {
        return LogicalNodes.anyMatch(
                subtree,
                node -> node instanceof ScanNode scan
                        && counts.count(scan.table().getHandle()) > 1);
    }
}
