package dev.bobbin.planner.adaptive;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.planner.syntax.QueryLimits;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.split.SplitListing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lists the splits of a plan's scans, as far as its limits need them and the heap holds them. */
final class SplitCollector {
    private static final long ALL_ROWS = Long.MAX_VALUE;

    /** The heap of a split besides its payload, with its entries in the lists and sets that assign it to a morsel. */
    private static final long SPLIT_OVERHEAD_BYTES = 160;

    /** Equal scans share their splits, so this is the most that any of them needs. */
    private final Map<TableScan, Long> neededRowCounts = new HashMap<>();

    private final RuntimeFilterColumns filterColumns;

    private long heapBytes;

    SplitCollector(PlanNode root) {
        addNeededRowCounts(root, ALL_ROWS);
        filterColumns = new RuntimeFilterColumns(root);
    }

    private void addNeededRowCounts(PlanNode node, long rowCount) {
        ThreadControl.yieldIfNeeded();
        switch (node) {
            case TableScan scan ->
                neededRowCounts.merge(scan, scan.filter().equals(Expression.TRUE) ? rowCount : ALL_ROWS, Math::max);
            case Limit limit -> addNeededRowCounts(limit.input(), LongMath.saturatedAdd(limit.offset(), limit.count()));
            case Project project -> addNeededRowCounts(project.input(), rowCount);
            default -> node.getInputs().forEach(input -> addNeededRowCounts(input, ALL_ROWS));
        }
    }

    List<Split> collectSplits(TableScan scan, Table table) {
        List<Split> splits = new ArrayList<>();
        SplitListing.drain(
                table.openSplitSource(scan.columns(), scan.filter(), filterColumns.getColumns(scan)),
                requireNonNull(neededRowCounts.get(scan)),
                split -> {
                    heapBytes += SPLIT_OVERHEAD_BYTES + split.payload().length;
                    if (heapBytes > QueryLimits.MAX_PLAN_BYTES) {
                        throw QueryLimits.createSizeError(
                                "For this coordinator's heap, the splits of the query's scans",
                                QueryLimits.MAX_PLAN_BYTES);
                    }
                    splits.add(split);
                });
        return splits;
    }
}
