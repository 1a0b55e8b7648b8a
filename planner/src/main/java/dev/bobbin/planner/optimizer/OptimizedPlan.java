package dev.bobbin.planner.optimizer;

import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.Table;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * A physical plan, and the table versions that it scans.
 *
 * @param distinctCounter estimates the number of distinct combinations of the output columns with the given indexes
 */
public record OptimizedPlan(
        PlanNode root, Map<TableHandle, Table> tables, ToDoubleFunction<List<Integer>> distinctCounter) {}
