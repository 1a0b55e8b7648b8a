package dev.bobbin.execution.window;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.node.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The summaries of the non-empty ranges of one window partition, in order. An index refers to this list of ranges. */
final class DividedPartition {
    private static final int FIRST_KEY_COLUMN = 1;

    private final Window window;
    private final Batch rows;
    private final List<RangeSummary> summaries;
    /** For each range, the first range that has the same order keys. Such ranges hold no other keys. */
    private final int[] firstTiedIndexes;

    private DividedPartition(Window window, Batch rows) {
        this.window = window;
        this.rows = rows;
        summaries = IntStream.range(0, rows.rowCount())
                .mapToObj(row -> RangeSummary.decode(rows.getColumn(0).getValue(row)))
                .toList();
        firstTiedIndexes = new int[rows.rowCount()];
        int keyCount = window.getKeyColumns().size();
        for (int row = 1; row < rows.rowCount(); row++) {
            firstTiedIndexes[row] = repeatsKeys(window, rows, row, keyCount) ? firstTiedIndexes[row - 1] : row;
        }
    }

    /** Divides the output of {@code RangeSummaries}, which is in range order, by partition. */
    static List<DividedPartition> listAll(Window window, Batch rows) {
        List<DividedPartition> partitions = new ArrayList<>();
        for (int start = 0, end = 1; start < rows.rowCount(); end++) {
            if (end == rows.rowCount()
                    || !repeatsKeys(window, rows, end, window.partitionKeys().size())) {
                partitions.add(new DividedPartition(window, rows.slice(start, end - start)));
                start = end;
            }
        }
        return partitions;
    }

    /** Returns whether the first {@code keyCount} keys of {@code row} equal those of the row before it. */
    private static boolean repeatsKeys(Window window, Batch rows, int row, int keyCount) {
        List<Type> types = window.input().getOutputTypes();
        List<Integer> keyColumns = window.getKeyColumns();
        return IntStream.range(0, keyCount).allMatch(key -> {
            Vector values = rows.getColumn(FIRST_KEY_COLUMN + key);
            return ValueOrder.isNotDistinct(types.get(keyColumns.get(key)), values, row - 1, values, row);
        });
    }

    int getRangeCount() {
        return summaries.size();
    }

    RangeSummary getSummary(int index) {
        return summaries.get(index);
    }

    /** Returns the state of each range for the summarized aggregate with the index {@code stateIndex}. */
    Vector getStates(int stateIndex) {
        return rows.getColumn(FIRST_KEY_COLUMN + window.getKeyColumns().size() + stateIndex);
    }

    /** Returns whether the indexes are equal, or all rows of both ranges are peers. */
    boolean areTied(int leftIndex, int rightIndex) {
        return firstTiedIndexes[leftIndex] == firstTiedIndexes[rightIndex];
    }

    /** Returns whether the range holds only part of a peer group. */
    boolean splitsPeerGroup(int index) {
        return firstTiedIndexes[index] != index || (index + 1 < summaries.size() && areTied(index, index + 1));
    }
}
