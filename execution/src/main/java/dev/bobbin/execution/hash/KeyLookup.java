package dev.bobbin.execution.hash;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import java.util.BitSet;
import java.util.List;

/** Looks up batches of keys of any type in a {@link TagTable} whose IDs are those of {@link StoredKeys}. One thread uses it. */
public final class KeyLookup {
    private final List<Type> types;
    private final KeyWords words;
    private final BitSet allColumns = new BitSet();
    private final BitSet inexactColumns = new BitSet();
    private final TagTable.Finder finder = new TagTable.Finder();
    private final InexactKeyComparator comparator;
    private int[] tags = new int[0];
    private int[] rows = new int[0];
    private int[] candidateIds = new int[0];
    private long[] differences = new long[0];

    public KeyLookup(List<Type> types) {
        this.types = types;
        comparator = new InexactKeyComparator(types);
        words = new KeyWords(types);
        allColumns.set(0, types.size());
    }

    /**
     * Writes the ID of each row of {@code keys}, or -1. Candidates are found by tag and then verified a word at a time.
     *
     * @param storedValues the values of {@code stored}
     */
    public void findAll(TagTable table, StoredKeys stored, Batch storedValues, Batch keys, int[] ids) {
        int rowCount = keys.rowCount();
        words.load(keys);
        tags = Buffers.ensureLength(tags, rowCount);
        words.writeTags(rowCount, tags, 0);
        finder.findAll(table, tags, rowCount, ids);
        rows = Buffers.ensureLength(rows, rowCount);
        candidateIds = Buffers.ensureLength(candidateIds, rowCount);
        differences = Buffers.ensureLength(differences, rowCount);
        System.arraycopy(ids, 0, candidateIds, 0, rowCount);
        int count = Selections.compactNonNegative(candidateIds, rowCount, rows);
        stored.compareWords(words, rows, candidateIds, count, differences);
        inexactColumns.clear();
        inexactColumns.or(words.getInexactColumns());
        inexactColumns.or(stored.getInexactColumns());
        comparator.compareColumns(inexactColumns, keys, rows, storedValues, candidateIds, count, differences);
        for (int i = 0; i < count; i++) {
            if (differences[i] != 0) {
                ids[rows[i]] = table.find(
                        tags[rows[i]],
                        rows[i],
                        (row, id) -> StoredKeys.areEqual(types, allColumns, keys, row, storedValues, id));
            }
        }
    }
}
