package dev.bobbin.execution.window;

import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowFrame;
import java.util.Map;

/**
 * What the rows of a window partition that are not in a chunk contribute to the results of the chunk's evaluated rows.
 *
 * @param earlierRowCount the omitted rows that precede the evaluated ones
 * @param lowerRankRowCount those of them that are not peers of an evaluated row
 * @param cumulativeRowCount the omitted rows that precede the evaluated ones or are their peers
 * @param rowCount all omitted rows
 * @param lowerRankGroupCount the earlier peer groups that have no row in the chunk
 * @param states for an aggregate call, the one intermediate state of the omitted rows in its frames
 * @param results for an aggregate call whose frame is the same for all evaluated rows, its result; it has no state then
 * @param gaps for the frames whose offsets reach across omitted rows
 */
record Carry(
        long earlierRowCount,
        long lowerRankRowCount,
        long cumulativeRowCount,
        long rowCount,
        long lowerRankGroupCount,
        Map<WindowCall, Vector> states,
        Map<WindowCall, Value> results,
        Map<WindowFrame, Gaps> gaps) {
    static final Carry NONE = new Carry(0, 0, 0, 0, 0, Map.of(), Map.of(), Map.of());

    /** The omitted rows, or peer groups, between the evaluated rows and each bound of their frames. */
    record Gaps(long start, long end) {
        static final Gaps NONE = new Gaps(0, 0);
    }
}
