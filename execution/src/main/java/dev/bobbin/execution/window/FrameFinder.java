package dev.bobbin.execution.window;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowFrame.Bound;
import dev.bobbin.plan.node.WindowFrame.BoundType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the frame of each row of one chunk. */
final class FrameFinder {
    /** Tells whether a chunk row is before the RANGE bound of a batch row. */
    private interface BoundTest {
        boolean precedesBound(int row, int boundRow);
    }

    private final WindowFrame frame;
    private final Carry.Gaps gaps;
    private final List<SortKey> orderKeys;
    private final Chunk chunk;
    private @Nullable RankedBits peerGroups;

    FrameFinder(WindowFrame frame, Carry.Gaps gaps, List<SortKey> orderKeys, Chunk chunk) {
        this.frame = frame;
        this.gaps = gaps;
        this.orderKeys = orderKeys;
        this.chunk = chunk;
    }

    /** Each frame lies in its row's partition. An empty one ends at its start. */
    RowRanges findFrames(WindowBatch batch) {
        int[] starts = findBounds(batch, frame.start(), false);
        int[] ends = findBounds(batch, frame.end(), true).clone();
        for (int i = 0; i < ends.length; i++) {
            ends[i] = Math.max(starts[i], ends[i]);
        }
        return new RowRanges(starts, ends);
    }

    private int[] findBounds(WindowBatch batch, Bound bound, boolean isEnd) {
        int count = batch.getRowCount();
        return switch (bound.type()) {
            case UNBOUNDED_PRECEDING -> batch.partitions().starts();
            case UNBOUNDED_FOLLOWING -> batch.partitions().ends();
            case CURRENT_ROW ->
                frame.unit() == WindowFrame.Unit.ROWS
                        ? Buffers.fillSequence(new int[count], batch.firstRow() + (isEnd ? 1 : 0), count)
                        : getPeerBounds(batch, isEnd);
            case PRECEDING, FOLLOWING ->
                switch (frame.unit()) {
                    case ROWS -> offsetByRows(batch, readOffsets(batch, bound, isEnd));
                    case GROUPS -> offsetByGroups(batch, readOffsets(batch, bound, isEnd));
                    case RANGE -> searchValues(batch, batch.rows().getColumn(requireNonNull(bound.column())), isEnd);
                };
        };
    }

    private static int[] getPeerBounds(WindowBatch batch, boolean isEnd) {
        return isEnd ? batch.peers().ends() : batch.peers().starts();
    }

    /** Returns the signed distance from each row, or from its peer group, to the start of the bounding one. */
    private long[] readOffsets(WindowBatch batch, Bound bound, boolean isEnd) {
        LongVector values = batch.getLongs(requireNonNull(bound.column()));
        long[] offsets = new long[values.size()];
        long gap = isEnd ? gaps.end() : gaps.start();
        for (int i = 0; i < offsets.length; i++) {
            if (values.isNull(i) || values.values()[i] < 0) {
                throw new BobbinException(
                        StandardErrorCode.INVALID_WINDOW_FRAME,
                        "Window frame %s offset must not be %s"
                                .formatted(isEnd ? "ending" : "starting", values.isNull(i) ? "null" : "negative"));
            }
            long distance = Math.min(values.values()[i] - gap, Integer.MAX_VALUE);
            offsets[i] = (bound.type() == BoundType.PRECEDING ? -distance : distance) + (isEnd ? 1 : 0);
        }
        return offsets;
    }

    private static int[] offsetByRows(WindowBatch batch, long[] offsets) {
        int[] bounds = new int[offsets.length];
        for (int i = 0; i < bounds.length; i++) {
            bounds[i] = Math.clamp(
                    offsets[i] + batch.firstRow() + i,
                    batch.partitions().starts()[i],
                    batch.partitions().ends()[i]);
        }
        return bounds;
    }

    private int[] offsetByGroups(WindowBatch batch, long[] offsets) {
        if (peerGroups == null) {
            peerGroups = chunk.rankPeerGroups();
        }
        int[] bounds = new int[offsets.length];
        for (int i = 0; i < bounds.length; i++) {
            bounds[i] = peerGroups.getMember(Math.clamp(
                    peerGroups.countBefore(batch.peers().starts()[i]) + offsets[i],
                    peerGroups.countBefore(batch.partitions().starts()[i]),
                    peerGroups.countBefore(batch.partitions().ends()[i])));
        }
        return bounds;
    }

    /** Searches outwards from the previous row's bound, which is usually near. A null key has its peers as its frame. */
    private int[] searchValues(WindowBatch batch, Vector boundValues, boolean isEnd) {
        int[] bounds = new int[batch.getRowCount()];
        int previousBound = batch.firstRow();
        BoundTest test = createBoundTest(boundValues, isEnd);
        for (int i = 0; i < bounds.length; i++) {
            if (boundValues.isNull(i)) {
                bounds[i] = getPeerBounds(batch, isEnd)[i];
            } else {
                bounds[i] = findBound(
                        batch.partitions().starts()[i], batch.partitions().ends()[i], previousBound, test, i);
            }
            previousBound = bounds[i];
        }
        return bounds;
    }

    /** Integer keys in memory are compared directly. */
    private BoundTest createBoundTest(Vector boundValues, boolean includeEqual) {
        SortKey key = orderKeys.getFirst();
        if (!chunk.rows().isSpilled()
                && chunk.rows().getPage(0).getColumn(key.column()) instanceof LongVector keys
                && boundValues instanceof LongVector bounds) {
            long inversionMask = key.ascending() ? 0 : -1;
            return (row, boundRow) -> {
                if (keys.isNull(row)) {
                    return key.nullsFirst();
                }
                long value = keys.values()[row] ^ inversionMask;
                long bound = bounds.values()[boundRow] ^ inversionMask;
                return includeEqual ? value <= bound : value < bound;
            };
        }
        return (row, boundRow) -> precedesBound(row, boundValues, boundRow, includeEqual);
    }

    private boolean precedesBound(int row, Vector boundValues, int boundRow, boolean includeEqual) {
        SortKey key = orderKeys.getFirst();
        PagedRows rows = chunk.rows();
        int order = RowOrder.compare(
                key,
                rows.getType(key.column()),
                rows.getPage(row).getColumn(key.column()),
                rows.getRowInPage(row),
                boundValues,
                boundRow);
        return order < 0 || (order == 0 && includeEqual);
    }

    /** Returns the first row in {@code [from, to)} that does not precede a bound, by a galloping search from {@code hint}. */
    private static int findBound(int from, int to, int hint, BoundTest test, int boundRow) {
        int low = from;
        int high = to;
        long probe = Math.clamp(hint, from, to - 1);
        for (long step = 1; low < high; step = Math.min(2 * step, to)) {
            int row = probe >= low && probe < high ? (int) probe : (low + high) >>> 1;
            if (test.precedesBound(row, boundRow)) {
                low = row + 1;
                probe = row + step;
            } else {
                high = row;
                probe = row - step;
            }
        }
        return low;
    }
}
