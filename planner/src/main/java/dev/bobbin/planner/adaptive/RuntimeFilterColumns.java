package dev.bobbin.planner.adaptive;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Window;
import dev.bobbin.planner.cost.Costs;
import java.util.List;
import java.util.Set;

/** Finds the columns that runtime filters may test, before any split is listed. A wrong answer costs only time. */
final class RuntimeFilterColumns {
    private static final PushedFilter.Keys ANY_KEYS = new PushedFilter.Keys(new Costs.Size(0, 0), true, false, null);

    private final SetMultimap<TableScan, Column> columnsByScan = LinkedHashMultimap.create();

    RuntimeFilterColumns(PlanNode root) {
        visitNode(root, List.of());
    }

    Set<Column> getColumns(TableScan scan) {
        return columnsByScan.get(scan);
    }

    private void visitNode(PlanNode node, List<PushedFilter> filters) {
        ThreadControl.yieldIfNeeded();
        switch (node) {
            case TableScan scan ->
                filters.forEach(filter -> columnsByScan.put(
                        scan, scan.columns().get(scan.outputColumns().get(filter.column()))));
            case Join join -> {
                JoinFilters inputFilters = JoinFilters.of(join, filters);
                visitNode(join.left(), inputFilters.addOwnFilters(join, _ -> ANY_KEYS));
                visitNode(join.right(), inputFilters.right());
            }
            case Project project -> visitNode(project.input(), PushedFilter.mapThrough(project, filters));
            case Aggregate aggregate -> visitNode(aggregate.input(), PushedFilter.mapThrough(aggregate, filters));
            case Window window -> visitNode(window.input(), PushedFilter.mapThrough(window, filters));
            case Filter _, Union _ -> node.getInputs().forEach(input -> visitNode(input, filters));
            default -> node.getInputs().forEach(input -> visitNode(input, List.of()));
        }
    }
}
