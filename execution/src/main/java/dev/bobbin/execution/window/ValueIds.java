package dev.bobbin.execution.window;

import com.google.common.primitives.Ints;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.hash.GroupTable;
import dev.bobbin.execution.task.OperatorContext;
import java.util.BitSet;
import java.util.List;

/** For each row of a chunk, an ID below {@code idCount} that it shares with the rows of equal values. A row of nulls has ID 0. */
record ValueIds(int[] ids, int idCount) {
    private static final String MEMORY_SUBJECT = "The state of a DISTINCT aggregate over a window partition";

    static ValueIds assign(List<Integer> columns, Chunk chunk, OperatorContext memory) {
        List<Type> types = columns.stream().map(chunk.rows()::getType).toList();
        GroupTable values = new GroupTable(types, memory.getAvailableBytes());
        int[] batchIds = new int[Batch.TARGET_ROW_COUNT];
        Vector[] nulls =
                types.stream().map(type -> Vector.of(type, List.of(Value.NULL))).toArray(Vector[]::new);
        values.getOrAddIds(new Batch(1, nulls), batchIds);
        long idBytes = (long) Integer.BYTES * chunk.getRowCount();
        memory.checkFitsInMorsel(MEMORY_SUBJECT, idBytes);
        int[] ids = new int[chunk.getRowCount()];
        for (int row = 0; row < ids.length; ) {
            memory.yieldIfNeeded();
            Batch rows = chunk.rows().readRange(row, batchIds.length);
            values.getOrAddIds(rows.selectColumns(Ints.toArray(columns)), batchIds);
            System.arraycopy(batchIds, 0, ids, row, rows.rowCount());
            row += rows.rowCount();
            memory.checkFitsInMorsel(MEMORY_SUBJECT, idBytes + values.getSizeBytes());
        }
        return new ValueIds(ids, values.getGroupCount());
    }

    /** Returns the first row of each ID in each partition of {@code chunk}. */
    BitSet findFirstOccurrences(Chunk chunk) {
        BitSet firstRows = new BitSet(ids.length);
        int[] lastPartitionEnds = new int[idCount];
        for (int row = 0, partitionEnd = 0; row < ids.length; row++) {
            if (row == partitionEnd) {
                partitionEnd = chunk.partitionStarts().findNext(row + 1);
            }
            if (lastPartitionEnds[ids[row]] != partitionEnd) {
                lastPartitionEnds[ids[row]] = partitionEnd;
                firstRows.set(row);
            }
        }
        return firstRows;
    }
}
