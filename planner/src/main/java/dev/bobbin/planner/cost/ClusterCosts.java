package dev.bobbin.planner.cost;

/**
 * The costs that depend on the size of the cluster, in the units of {@link Costs}.
 *
 * @param width the number of morsel threads
 */
public record ClusterCosts(int workerCount, int width) {
    /** The optimizer plans for this cluster, so that its plan, which EXPLAIN shows, is the same on every cluster. */
    public static final ClusterCosts TYPICAL = new ClusterCosts(8, 32);

    /** The work of one thread in the time that a stage boundary takes. */
    private static final double BOUNDARY_COST = 1_000_000;

    /** A worker's threads are partly idle while they load a shared input, which multiplies its cost by this. */
    private static final double SHARED_INPUT_COST_FACTOR = 1.5;

    public double getStepCost() {
        return BOUNDARY_COST * width;
    }

    /** Returns the cost of building {@code build} on all workers instead of once, less that of the step that this saves. */
    public double getBroadcastCost(Costs.Size build) {
        return Math.max(0, SHARED_INPUT_COST_FACTOR * Costs.getReplicaCost(build) * (workerCount - 1) - getStepCost());
    }

    /** Returns the cost of a stage that builds a filter of {@code keys}, and of loading its {@code words} on all workers. */
    public double getSavedFilterCost(Costs.Size keys, Costs.Size words) {
        return Costs.getKeyFilterCost(keys) + getStepCost() + getFilterLoadCost(words);
    }

    /** Returns the cost of loading {@code words} on all workers. */
    public double getFilterLoadCost(Costs.Size words) {
        return SHARED_INPUT_COST_FACTOR * Costs.getKeyFilterCost(words) * workerCount;
    }
}
