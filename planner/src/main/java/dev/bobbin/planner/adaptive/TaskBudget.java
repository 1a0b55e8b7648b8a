package dev.bobbin.planner.adaptive;

/**
 * The limits on the number of a stage's morsels.
 *
 * @param maxTaskCount the most morsels, unless they read partitions, which must fit in memory
 * @param fixedWork the work of one morsel that does not depend on its rows
 */
record TaskBudget(int threadCount, int maxTaskCount, double fixedWork) {
    TaskBudget withoutTaskLimit() {
        return new TaskBudget(threadCount, Math.max(maxTaskCount, StageShapes.MAX_MORSEL_COUNT), fixedWork);
    }
}
