package dev.bobbin.execution.hash;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.DictionaryIdCache;
import dev.bobbin.execution.task.Parallelizer;
import dev.bobbin.core.vector.BatchGatherer;
import java.util.BitSet;
import java.util.List;

/** Numbers keys of any type in the order of their first occurrence. */
final class HashedGroupIndex {
    private final RowStore storedValues;
    private final StoredKeys storedKeys;
    private final KeyWords words;
    private final InexactKeyComparator comparator;
    private final GroupIdTable table;
    private final BitSet allColumns = new BitSet();
    private final RunFinder runs;
    private final DictionaryIdCache dictionaryIds = new DictionaryIdCache();
    private int[] candidateIds = new int[0];
    private int[] comparedRows = new int[0];
    private long[] differences = new long[0];

    /** Indexes the distinct keys in {@code storedValues}, to which it appends further keys. */
    HashedGroupIndex(List<Type> types, RowStore storedValues) {
        this.storedValues = storedValues;
        storedKeys = new StoredKeys(types);
        words = new KeyWords(types);
        comparator = new InexactKeyComparator(types);
        table = new GroupIdTable(storedValues.getRowCount());
        runs = new RunFinder(types.size());
        allColumns.set(0, types.size());
        Batch keys = storedValues.build();
        BatchGatherer slicer = new BatchGatherer(types.size());
        int[] ids = new int[Math.min(keys.rowCount(), Batch.TARGET_ROW_COUNT)];
        for (int offset = 0; offset < keys.rowCount(); offset += ids.length) {
            ThreadControl.yieldIfNeeded();
            indexKeys(slicer.slice(keys, offset, Math.min(ids.length, keys.rowCount() - offset)), offset, ids);
        }
    }

    /** Removes all keys. The caller empties the stored values afterwards. */
    void clear() {
        table.clear();
        storedKeys.clear();
        dictionaryIds.clear();
    }

    long getSizeBytes() {
        return TagTable.getSizeBytes(storedValues.getRowCount()) + storedKeys.getSizeBytes();
    }

    void getOrAddIds(Batch keys, int[] ids) {
        if (keys.columns().length == 1) {
            dictionaryIds.getIds(
                    keys.getColumn(0), ids, (values, valueIds) -> addKeys(new Batch(values.size(), values), valueIds));
        } else {
            runs.getIds(keys, ids, this::addKeys);
        }
    }

    private void addKeys(Batch keys, int[] ids) {
        indexKeys(keys, storedValues.getRowCount(), ids);
        storedValues.appendSelected(keys, table.getNewRows(), table.getNewCount());
    }

    private void indexKeys(Batch keys, int firstNewId, int[] ids) {
        words.load(keys);
        table.insertAll(words.getHashes(), keys.rowCount(), ids);
        storedKeys.append(words, table.getNewRows(), table.getNewCount());
        int matchedCount = keys.rowCount() - table.getNewCount();
        if (verifyWords(ids, matchedCount) && verifyValues(keys, firstNewId, ids, matchedCount)) {
            return;
        }
        storedKeys.removeLast(table.getNewCount());
        Batch stored = storedValues.build();
        table.reinsertAll(words.getHashes(), keys.rowCount(), ids, (row, id) -> id < firstNewId
                ? storedKeys.areEqual(allColumns, keys, row, stored, id)
                : storedKeys.areEqual(allColumns, keys, row, keys, table.getNewRows()[id - firstNewId]));
        storedKeys.append(words, table.getNewRows(), table.getNewCount());
    }

    /** Returns whether each matched row has the words of its group. */
    private boolean verifyWords(int[] ids, int matchedCount) {
        int[] rows = table.getMatchedRows();
        candidateIds = Buffers.ensureLength(candidateIds, matchedCount);
        differences = Buffers.ensureLength(differences, matchedCount);
        for (int i = 0; i < matchedCount; i++) {
            candidateIds[i] = ids[rows[i]];
        }
        storedKeys.compareWords(words, rows, candidateIds, matchedCount, differences);
        return hasNoDifference(matchedCount);
    }

    /** Returns whether each matched row, whose words are verified, has the values of its group. */
    private boolean verifyValues(Batch keys, int firstNewId, int[] ids, int matchedCount) {
        BitSet columns = storedKeys.getInexactColumns();
        if (columns.isEmpty()) {
            return true;
        }
        int count = selectMatches(ids, matchedCount, firstNewId, false);
        comparator.compareColumns(columns, keys, comparedRows, storedValues.build(), candidateIds, count, differences);
        // The values of the new groups are only in the batch.
        count = selectMatches(ids, matchedCount, firstNewId, true);
        for (int i = 0; i < count; i++) {
            candidateIds[i] = table.getNewRows()[candidateIds[i] - firstNewId];
        }
        comparator.compareColumns(columns, keys, comparedRows, keys, candidateIds, count, differences);
        return hasNoDifference(matchedCount);
    }

    /** Lists the matched rows of the new or of the earlier groups, with their IDs, and returns their count. */
    private int selectMatches(int[] ids, int matchedCount, int firstNewId, boolean newGroups) {
        int[] rows = table.getMatchedRows();
        comparedRows = Buffers.ensureLength(comparedRows, matchedCount);
        int inversion = Buffers.toInt(newGroups);
        int count = 0;
        for (int i = 0; i < matchedCount; i++) {
            int id = ids[rows[i]];
            comparedRows[count] = rows[i];
            candidateIds[count] = id;
            count += ((id - firstNewId) >>> 31) ^ inversion;
        }
        return count;
    }

    private boolean hasNoDifference(int count) {
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= differences[i];
        }
        return bits == 0;
    }
}
