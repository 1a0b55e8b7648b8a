/**
 * Stage planning. {@code AdaptivePlanner} cuts one step at a time from the remaining plan: the distributors choose each
 * operator's exchanges by {@code CostModel}, and {@code PartitionCounts}, {@code StageShapes} and {@code TaskPlanner} size its partitions and tasks.
 */
package dev.bobbin.planner.adaptive;
