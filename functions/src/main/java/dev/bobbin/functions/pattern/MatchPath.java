package dev.bobbin.functions.pattern;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Errors;
import dev.bobbin.functions.kernel.LambdaFunction;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.List;

/**
 * The labels of the match that is being tried, and the outcomes of their conditions. Evaluating a condition has a high fixed
 * cost, so the path assumes that the next rows get the same label, and evaluates their conditions in the same batch. Entries
 * beyond {@code length} are such assumptions, or remain from backtracking, and stay valid until another label replaces one.
 *
 * <p>Each entry has an ID that is never reused. Two paths with one ID at an index are equal up to that index.
 */
final class MatchPath {
    private static final int MAX_LOOKAHEAD_COUNT = 1024;

    private final LambdaFunction condition;
    private final MatchStates states = new MatchStates();
    private final LongArrayList labels = new LongArrayList();
    private final LongArrayList entryIds = new LongArrayList();
    /** 1 for an entry whose row satisfies the condition, and otherwise 0. */
    private final IntArrayList outcomes = new IntArrayList();

    private final Int2ObjectMap<BitSet> matchingRowsByLabel = new Int2ObjectOpenHashMap<>();
    /** For each label, the size of its next batch. It follows twice the entries that were used of recent batches. */
    private final int[] lookaheadCounts;

    private int partitionRow;
    private int rowCount;
    private int firstRow;
    private long matchNumber;
    private int length;
    private int lastBatchStart;
    private long nextEntryId;

    MatchPath(LambdaFunction condition, int labelCount) {
        this.condition = condition;
        lookaheadCounts = new int[labelCount];
    }

    /** {@code newPartitionRow} is the row of the lambda's input that holds the partition. */
    void startPartition(int newPartitionRow, int newRowCount, List<Integer> independentLabels) {
        partitionRow = newPartitionRow;
        rowCount = newRowCount;
        for (int label : independentLabels) {
            try {
                matchingRowsByLabel.put(label, findMatchingRows(label));
            } catch (BobbinException e) {
                if (!Errors.isUserError(e)) {
                    throw e;
                }
                // The error may belong to a row that the pattern never tests with this label.
                matchingRowsByLabel.remove(label);
            }
        }
    }

    private BitSet findMatchingRows(int label) {
        BitSet rows = new BitSet(rowCount);
        for (int start = 0; start < rowCount; start += Batch.TARGET_ROW_COUNT) {
            int count = Math.min(Batch.TARGET_ROW_COUNT, rowCount - start);
            for (int row = start; row < start + count; row++) {
                states.add(0, 1, row, row, 0);
            }
            Elements results = evaluateCondition(LongArrayList.of(label), LongArrayList.of(nextEntryId++));
            for (int index = 0; index < count; index++) {
                if (results.isTrue(index)) {
                    rows.set(start + index);
                }
            }
        }
        return rows;
    }

    void startMatch(int newFirstRow, long newMatchNumber) {
        firstRow = newFirstRow;
        matchNumber = newMatchNumber;
        length = 0;
        discardUnusedEntries();
    }

    int getLength() {
        return length;
    }

    LongList getLabels() {
        return labels.subList(0, length);
    }

    LongList getEntryIds() {
        return entryIds.subList(0, length);
    }

    void truncate(int newLength) {
        length = newLength;
    }

    /** Gives {@code label} to the next row, and returns whether that row exists and satisfies the label's condition. */
    boolean append(int label) {
        int row = firstRow + length;
        if (row >= rowCount) {
            return false;
        }
        if (length < labels.size() && labels.getLong(length) == label) {
            lookaheadCounts[label] = Math.max(lookaheadCounts[label], 2 * (length - lastBatchStart + 1));
        } else {
            discardUnusedEntries();
            BitSet matchingRows = matchingRowsByLabel.get(label);
            if (matchingRows == null) {
                evaluateAhead(
                        label, Math.min(rowCount - row, Math.clamp(lookaheadCounts[label], 2, MAX_LOOKAHEAD_COUNT)));
            } else {
                addEntry(label);
                outcomes.add(matchingRows.get(row) ? 1 : 0);
            }
        }
        return outcomes.getInt(length++) == 1;
    }

    private void evaluateAhead(int label, int count) {
        lastBatchStart = length;
        lookaheadCounts[label] -= Math.ceilDiv(lookaheadCounts[label], 4);
        for (int index = length; index < length + count; index++) {
            addEntry(label);
            states.add(0, index + 1, firstRow, firstRow + index, matchNumber);
        }
        try {
            Elements results = evaluateCondition(labels, entryIds);
            for (int index = 0; index < count; index++) {
                outcomes.add(results.isTrue(index) ? 1 : 0);
            }
        } catch (BobbinException e) {
            if (count == 1) {
                throw e;
            }
            // The error may belong to a row that the match never reaches.
            discardUnusedEntries();
            lookaheadCounts[label] = 0;
            evaluateAhead(label, 1);
        }
    }

    private Elements evaluateCondition(LongArrayList matchLabels, LongArrayList matchEntryIds) {
        Vector results = states.evaluate(condition, partitionRow, matchLabels, matchEntryIds);
        return new Elements(SimpleType.BOOLEAN, results, 0, results.size());
    }

    private void addEntry(int label) {
        labels.add(label);
        entryIds.add(nextEntryId++);
    }

    private void discardUnusedEntries() {
        labels.size(length);
        entryIds.size(length);
        outcomes.size(length);
    }
}
