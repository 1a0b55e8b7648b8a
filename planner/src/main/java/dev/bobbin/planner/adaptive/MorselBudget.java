package dev.bobbin.planner.adaptive;

/**
 * The limits on the number of a stage's morsels.
 *
 * @param maxMorselCount the most morsels, unless they read partitions, which must fit in memory
 * @param fixedWork the work of one morsel that does not depend on its rows
 */
record MorselBudget(int threadCount, int maxMorselCount, double fixedWork) {
    MorselBudget withoutMorselLimit() {
        return new MorselBudget(threadCount, Math.max(maxMorselCount, StageShapes.MAX_MORSEL_COUNT), fixedWork);
    }
}
