package dev.bobbin.plan.stage;

import dev.bobbin.plan.node.PlanNode;
import java.util.List;

/**
 * Rows that every morsel of a stage needs in full: a broadcast build side, the keys of a runtime filter, or a sample. A
 * worker computes them once, by running {@code plan} over each piece, on the threads of the morsels that wait for them. The
 * rows are in piece order. The plan may refer to shared inputs with lower IDs.
 *
 * @param maxSizeBytes the limit for the rows and for what is built from them. Each input has its own, so that whether it is
 *     exceeded does not depend on which other inputs a worker has loaded.
 */
public record SharedInput(int id, PlanNode plan, List<MorselInputs> pieces, long maxSizeBytes) {
    /** After this many steps whose shared inputs exceeded their limits, a query is planned without broadcasts and runtime filters. */
    public static final int MAX_OVERFLOW_COUNT = 2;

    public SharedInput withMaxSizeBytes(long newMaxSizeBytes) {
        return new SharedInput(id, plan, pieces, newMaxSizeBytes);
    }
}
