package dev.bobbin.connectors.iceberg.writer;

import dev.bobbin.core.vector.Buffers;

/** Groups the rows of a batch by a small number, in time that does not depend on how many numbers there are. */
final class RowGrouper {
    interface GroupConsumer {
        /** @param rows {@code count} ascending rows, valid during the call */
        void accept(int group, int[] rows, int count);
    }

    /** By group: first its row count, then the next index for it in {@link #sortedRows}. Zero between calls. */
    private int[] positions = new int[0];

    private int[] presentGroups = new int[0];
    private int[] sortedRows = new int[0];
    private int[] groupRows = new int[0];

    void forEachGroup(int[] rowGroups, int rowCount, int groupCount, GroupConsumer consumer) {
        positions = Buffers.ensureLength(positions, groupCount);
        presentGroups = Buffers.ensureLength(presentGroups, rowCount);
        sortedRows = Buffers.ensureLength(sortedRows, rowCount);
        groupRows = Buffers.ensureLength(groupRows, rowCount);
        int presentCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (positions[rowGroups[row]]++ == 0) {
                presentGroups[presentCount++] = rowGroups[row];
            }
        }
        for (int i = 0, start = 0; i < presentCount; i++) {
            int count = positions[presentGroups[i]];
            positions[presentGroups[i]] = start;
            start += count;
        }
        for (int row = 0; row < rowCount; row++) {
            sortedRows[positions[rowGroups[row]]++] = row;
        }
        for (int i = 0, start = 0; i < presentCount; i++) {
            int end = positions[presentGroups[i]];
            positions[presentGroups[i]] = 0;
            System.arraycopy(sortedRows, start, groupRows, 0, end - start);
            consumer.accept(presentGroups[i], groupRows, end - start);
            start = end;
        }
    }
}
