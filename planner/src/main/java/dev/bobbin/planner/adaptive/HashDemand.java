package dev.bobbin.planner.adaptive;

/**
 * What the consumer of one or two hash exchanges reads and holds.
 *
 * @param savedBytes the size of the exchanges
 * @param sizeBytes the decoded bytes that its operators hold in all
 * @param tableRowCount the rows of its hash tables in all, or 0 for a sort, which gains nothing from buckets of their size
 */
record HashDemand(double rowCount, double savedBytes, double sizeBytes, double tableRowCount) {
    static HashDemand ofRows(Estimate rows) {
        return new HashDemand(
                rows.rowCount(),
                CostModel.estimateSavedBytes(rows),
                rows.getSize().getSizeBytes(),
                0);
    }

    static HashDemand ofJoin(Estimate probe, Estimate build) {
        return new HashDemand(
                probe.rowCount() + build.rowCount(),
                CostModel.estimateSavedBytes(probe) + CostModel.estimateSavedBytes(build),
                probe.getSize().getSizeBytes() + build.getSize().getSizeBytes(),
                Math.min(probe.rowCount(), build.rowCount()));
    }

    /** A morsel reads all {@code states} of its groups, but holds only one for each group. */
    static HashDemand ofAggregate(Estimate states, double groupCount) {
        return new HashDemand(
                states.rowCount(),
                CostModel.estimateSavedBytes(states),
                Math.min(states.rowCount(), CostModel.ESTIMATE_ERROR_FACTOR * groupCount)
                        * states.rowSize().getBytes(),
                Math.min(states.rowCount(), groupCount));
    }
}
