/**
 * Stage planning. {@code AdaptivePlanner} cuts one step at a time from the remaining plan: the distributors choose each
 * operator's exchanges by {@code CostModel}, and {@code PartitionCounts}, {@code StageShapes} and {@code MorselPlanner} size its partitions and morsels.
 */
package dev.bobbin.planner.adaptive;
