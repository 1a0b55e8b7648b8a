package dev.bobbin.execution.join;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.sort.RowSorter;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.JoinBound;
import dev.bobbin.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of each join key by an operand of {@link JoinBounds}, so that a probe finds its candidates by binary
 * search. The upper bound cuts the end of a list. The lower bound cuts its start by the running maximum of its operand,
 * which is exact if both bounds have one operand or describe disjoint intervals. Otherwise a {@link MaximumTree}
 * skips the rows in between that fail the lower bound.
 */
final class SortedLists {
    /** Below this length, averaged over the rows, testing a whole list costs less than sorting and searching it. */
    private static final int MIN_AVERAGE_LIST_LENGTH = 16;

    /** A probe usually matches one interval, so the search for a range's start first tries this many rows before its end. */
    private static final int LIKELY_MATCH_COUNT = 3;

    private static final RowOrder LIST_ORDER = new RowOrder(
            List.of(SimpleType.BIGINT, SimpleType.BIGINT),
            List.of(new SortKey(0, true, false), new SortKey(1, true, false)));

    /** Both are parallel to the listed rows and ascend within a list. One is empty if its bound is absent. */
    private final long[] upperOperands;

    private final long[] lowerOperandMaxima;

    /** The lower operands in the order of the listed rows; null if they equal {@code lowerOperandMaxima}. */
    private final @Nullable MaximumTree lowerOperandTree;

    private final @Nullable TextRanks upperRanks;
    private final @Nullable TextRanks lowerRanks;

    /** Reorders each list in {@code listedRows}. */
    SortedLists(JoinBounds bounds, Batch rows, int[] listStarts, int[] listedRows, Session session) {
        upperRanks = TextRanks.tryCreate(bounds.upper(), rows, session);
        lowerRanks = TextRanks.tryCreate(bounds.lower(), rows, session);
        long[] uppers = encodeBuildOperands(bounds.upper(), true, upperRanks, rows, session);
        long[] lowers = encodeBuildOperands(bounds.lower(), false, lowerRanks, rows, session);
        sortLists(listStarts, listedRows, uppers.length > 0 ? uppers : lowers);
        upperOperands = gatherValues(uppers, listedRows);
        long[] lowerOperands = gatherValues(lowers, listedRows);
        lowerOperandMaxima = lowerOperands.clone();
        for (int list = 0; lowers.length > 0 && list < listStarts.length - 1; list++) {
            for (int i = listStarts[list] + 1; i < listStarts[list + 1]; i++) {
                lowerOperandMaxima[i] = Math.max(lowerOperandMaxima[i], lowerOperandMaxima[i - 1]);
            }
        }
        lowerOperandTree = Arrays.equals(lowerOperands, lowerOperandMaxima) ? null : new MaximumTree(lowerOperands);
    }

    private static long[] encodeBuildOperands(
            @Nullable JoinBound bound, boolean isUpperBound, @Nullable TextRanks ranks, Batch rows, Session session) {
        return bound == null
                ? new long[0]
                : new OperandEncoder(bound.right(), isUpperBound, ranks, session).encodeAll(rows);
    }

    static boolean isApplicable(JoinBounds bounds, int[] listStarts) {
        if (bounds.equals(JoinBounds.NONE)) {
            return false;
        }
        long pairCount = 0;
        for (int list = 0; list < listStarts.length - 1; list++) {
            long length = (long) listStarts[list + 1] - listStarts[list];
            pairCount += length * length;
        }
        return pairCount >= (long) MIN_AVERAGE_LIST_LENGTH * listStarts[listStarts.length - 1];
    }

    private static void sortLists(int[] listStarts, int[] listedRows, long[] operands) {
        int count = listedRows.length;
        long[] lists = new long[count];
        for (int list = 0; list < listStarts.length - 1; list++) {
            Arrays.fill(lists, listStarts[list], listStarts[list + 1], list);
        }
        Batch keys = new Batch(
                count,
                new LongVector(count, lists, null),
                new LongVector(count, gatherValues(operands, listedRows), null));
        int[] positions = new RowSorter(LIST_ORDER, ThreadControl::yieldIfNeeded).sort(keys);
        int[] unsortedRows = listedRows.clone();
        Arrays.setAll(listedRows, i -> unsortedRows[positions[i]]);
    }

    private static long[] gatherValues(long[] values, int[] rows) {
        return values.length == 0
                ? values
                : Arrays.stream(rows).mapToLong(row -> values[row]).toArray();
    }

    long getSizeBytes() {
        return Long.BYTES * ((long) upperOperands.length + lowerOperandMaxima.length)
                + (lowerOperandTree == null ? 0 : lowerOperandTree.getSizeBytes())
                + (upperRanks == null ? 0 : upperRanks.getSizeBytes())
                + (lowerRanks == null ? 0 : lowerRanks.getSizeBytes());
    }

    /** Computes, for each probe row, the inclusive limit that one bound sets on the prefixes of its build operand. */
    private static final class LimitEncoder {
        private final OperandEncoder encoder;
        /** Added to a probe operand's prefix to exclude equal build operands. */
        private final int strictOffset;

        LimitEncoder(JoinBound bound, boolean isUpperBound, @Nullable TextRanks ranks, Session session) {
            Expression operand = bound.left().value();
            encoder = new OperandEncoder(bound.left(), !isUpperBound, ranks, session);
            int direction = isUpperBound ? -1 : 1;
            strictOffset =
                    bound.strict() && (ranks != null || RowOrder.hasExactPrefixes(operand.type())) ? direction : 0;
        }

        long[] encode(Batch probe) {
            long[] limits = encoder.encode(probe);
            for (int row = 0; strictOffset != 0 && row < probe.rowCount(); row++) {
                limits[row] += limits[row] == Long.MIN_VALUE || limits[row] == Long.MAX_VALUE ? 0 : strictOffset;
            }
            return limits;
        }
    }

    /** Narrows lists for the probes of one thread. */
    final class Narrower {
        private final @Nullable LimitEncoder upperEncoder;
        private final @Nullable LimitEncoder lowerEncoder;
        private final BatchSearcher searcher = new BatchSearcher();
        private long[] lowerLimits = new long[0];
        private long[] searchLimits = new long[0];
        private int[] searchBounds = new int[0];

        Narrower(JoinBounds bounds, Session session) {
            upperEncoder = bounds.upper() == null ? null : new LimitEncoder(bounds.upper(), true, upperRanks, session);
            lowerEncoder = bounds.lower() == null ? null : new LimitEncoder(bounds.lower(), false, lowerRanks, session);
        }

        /** Shrinks {@code [starts[i], ends[i])} to the listed rows that the probe row {@code rows[i]} may match. */
        void narrow(Batch probe, int[] rows, int count, int[] starts, int[] ends) {
            searchLimits = Buffers.ensureLength(searchLimits, count);
            searchBounds = Buffers.ensureLength(searchBounds, count);
            if (upperEncoder != null) {
                narrowEnds(upperEncoder.encode(probe), rows, count, starts, ends);
            }
            if (lowerEncoder != null) {
                lowerLimits = lowerEncoder.encode(probe);
                narrowStarts(rows, count, starts, ends);
            }
        }

        private void narrowEnds(long[] upperLimits, int[] rows, int count, int[] starts, int[] ends) {
            for (int i = 0; i < count; i++) {
                long limit = upperLimits[rows[i]];
                searchLimits[i] = limit + 1;
                searchBounds[i] = limit == Long.MAX_VALUE ? ends[i] : starts[i];
            }
            searcher.findFirstAtLeast(upperOperands, searchBounds, ends, searchLimits, count);
        }

        private void narrowStarts(int[] rows, int count, int[] starts, int[] ends) {
            for (int i = 0; i < count; i++) {
                searchLimits[i] = lowerLimits[rows[i]];
                searchBounds[i] = ends[i];
                int tailStart = ends[i] - LIKELY_MATCH_COUNT;
                if (tailStart > starts[i] && lowerOperandMaxima[tailStart - 1] < searchLimits[i]) {
                    starts[i] = tailStart;
                }
            }
            searcher.findFirstAtLeast(lowerOperandMaxima, starts, searchBounds, searchLimits, count);
        }

        /** Returns whether a narrowed range can still hold rows that {@link #findNextCandidate} skips. */
        boolean canSkipRows() {
            return lowerOperandTree != null;
        }

        /** Returns the first index in {@code [from, to)} that a row of the last narrowed batch may match, or {@code to}. */
        int findNextCandidate(int probeRow, int from, int to) {
            return requireNonNull(lowerOperandTree).findFirstAtLeast(from, to, lowerLimits[probeRow]);
        }
    }
}
