package dev.bobbin.plan.node;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of its partition that a window function sees for one row. */
public record WindowFrame(Unit unit, Bound start, Bound end) {
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    public enum BoundType {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /**
     * One end of a frame.
     *
     * @param column for PRECEDING and FOLLOWING. With ROWS and GROUPS it holds the BIGINT offset. With RANGE it holds the
     *     sort key with the offset already applied, in the sort key's type.
     */
    public record Bound(BoundType type, @Nullable Integer column) {}

    public boolean hasUnboundedStart() {
        return start.type() == BoundType.UNBOUNDED_PRECEDING;
    }

    public boolean hasUnboundedEnd() {
        return end.type() == BoundType.UNBOUNDED_FOLLOWING;
    }

    /** Returns whether the frame of every row is its whole partition. */
    public boolean coversPartition(boolean hasOrderKeys) {
        return hasUnboundedStart()
                && (hasUnboundedEnd() || (!hasOrderKeys && unit != Unit.ROWS && end.type() == BoundType.CURRENT_ROW));
    }

    /** Returns the columns of the bounds that have an offset. */
    public List<Integer> getBoundColumns() {
        return Stream.of(start.column(), end.column()).filter(Objects::nonNull).toList();
    }
}
