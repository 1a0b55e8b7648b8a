package dev.bobbin.execution.hash;

import dev.bobbin.core.vector.Buffers;
import java.util.Arrays;

/**
 * Numbers keys by their 64-bit hashes, in the order of their first occurrence. A batch is inserted as if equal tags implied
 * equal keys. The caller then verifies the matched rows, a column at a time, and calls {@link #reinsertAll} if one differs.
 * That is rare, because a tag has all the bits of a slot that its ID does not need (journal/group-tables.md).
 */
final class GroupIdTable {
    /** A smaller table stays in the level 2 cache. */
    private static final int MIN_PREFETCHED_SLOT_COUNT = 1 << 16;

    /** Linear probing from the hash's top bits. A slot is 0, or a hash whose low {@code log2(slots.length)} bits are the ID plus one. */
    private long[] slots;

    private int groupCount;
    private int newCount;
    private int[] newRows = new int[0];
    private int[] matchedRows = new int[0];

    /** Keeps the compiler from removing the loads of {@link #prefetchSlots}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedBits;

    GroupIdTable(int expectedGroupCount) {
        slots = new long[TagTable.getSlotCount(expectedGroupCount)];
    }

    /** Writes the ID of the first entry with the tag of each row, and adds an entry for each new tag. */
    void insertAll(long[] hashes, int rowCount, int[] ids) {
        if (slots.length >= MIN_PREFETCHED_SLOT_COUNT) {
            prefetchSlots(hashes, rowCount);
        }
        while (true) {
            int firstNewId = groupCount;
            int maxGroupCount = TagTable.getMaxEntryCount(slots.length);
            classifyRows(ids, insertUntilFull(hashes, rowCount, ids, maxGroupCount), firstNewId);
            if (groupCount <= maxGroupCount) {
                return;
            }
            removeNewEntries(hashes);
            grow();
        }
    }

    /** Undoes the latest {@link #insertAll}, and repeats it with a comparison of keys. {@code equality} may use {@link #getNewRows}. */
    void reinsertAll(long[] hashes, int rowCount, int[] ids, TagTable.KeyEquality equality) {
        removeNewEntries(hashes);
        int mask = slots.length - 1;
        for (int row = 0; row < rowCount; row++) {
            long tag = hashes[row] & ~mask;
            int index = getFirstIndex(tag, mask);
            while (slots[index] != 0
                    && !((slots[index] & ~mask) == tag && equality.isEqual(row, getId(slots[index], mask)))) {
                index = (index + 1) & mask;
            }
            if (slots[index] == 0) {
                slots[index] = tag | ++groupCount;
                newRows[newCount++] = row;
            }
            ids[row] = getId(slots[index], mask);
            if (groupCount > TagTable.getMaxEntryCount(slots.length)) {
                grow();
                mask = slots.length - 1;
            }
        }
    }

    /** Returns the number of groups that the latest batch added. */
    int getNewCount() {
        return newCount;
    }

    /** Returns the first row of each group that the latest batch added. */
    int[] getNewRows() {
        return newRows;
    }

    /** Returns the rows for which {@link #insertAll} added no group, in ascending order. */
    int[] getMatchedRows() {
        return matchedRows;
    }

    /** Returns how many top bits a matched row's hash shares with that of its group. */
    int getTagBitCount() {
        return Long.numberOfLeadingZeros(slots.length - 1L);
    }

    /** Empties the table. It keeps its array unless that was far too large. */
    void clear() {
        int slotCount = TagTable.getSlotCount(groupCount);
        if (slots.length <= 4L * slotCount) {
            Arrays.fill(slots, 0);
        } else {
            slots = new long[slotCount];
        }
        groupCount = 0;
    }

    private static int getFirstIndex(long hash, int mask) {
        return (int) (hash >>> Long.numberOfLeadingZeros(mask)) & mask;
    }

    private static int getId(long slot, int mask) {
        return ((int) slot & mask) - 1;
    }

    /** The cache misses of this short loop overlap. */
    private void prefetchSlots(long[] hashes, int rowCount) {
        long[] table = slots;
        int mask = table.length - 1;
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            bits |= table[getFirstIndex(hashes[row], mask)];
        }
        prefetchedBits = bits;
    }

    /** Stops after the row that exceeds {@code maxGroupCount}, and returns the number of rows that have an ID. */
    private int insertUntilFull(long[] hashes, int rowCount, int[] ids, int maxGroupCount) {
        long[] table = slots;
        int mask = table.length - 1;
        long tagMask = ~mask;
        int count = groupCount;
        int row = 0;
        for (; row < rowCount && count <= maxGroupCount; row++) {
            long tag = hashes[row] & tagMask;
            int index = getFirstIndex(tag, mask);
            long slot = table[index];
            // New and known keys take the same path, so only a slot with another tag is an unpredictable branch.
            int emptyMask = getId(slot, mask) >> 31;
            while (((slot ^ tag) & tagMask & ~emptyMask) != 0) {
                index = (index + 1) & mask;
                slot = table[index];
                emptyMask = getId(slot, mask) >> 31;
            }
            count -= emptyMask;
            int entry = ((int) slot & mask) | (count & emptyMask);
            table[index] = tag | entry;
            ids[row] = entry - 1;
        }
        groupCount = count;
        return row;
    }

    private void classifyRows(int[] ids, int rowCount, int firstNewId) {
        newRows = Buffers.ensureLength(newRows, rowCount);
        matchedRows = Buffers.ensureLength(matchedRows, rowCount);
        newCount = groupCount - firstNewId;
        if (newCount == 0 || newCount == rowCount) {
            Buffers.fillSequence(newCount == 0 ? matchedRows : newRows, 0, rowCount);
            return;
        }
        int[] added = newRows;
        int[] matched = matchedRows;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            added[count] = row;
            matched[row - count] = row;
            count = Math.max(count, ids[row] - firstNewId + 1);
        }
    }

    /** Removes them in reverse order, so that no probe sequence is interrupted. */
    private void removeNewEntries(long[] hashes) {
        int mask = slots.length - 1;
        while (newCount > 0) {
            int index = getFirstIndex(hashes[newRows[--newCount]], mask);
            groupCount--;
            while (getId(slots[index], mask) != groupCount) {
                index = (index + 1) & mask;
            }
            slots[index] = 0;
        }
    }

    private void grow() {
        long[] previousSlots = slots;
        long[] table = new long[Math.multiplyExact(previousSlots.length, 2)];
        // Compacting first removes the unpredictable test for empty slots from the insertion loop.
        int occupiedCount = 0;
        for (long slot : previousSlots) {
            previousSlots[occupiedCount] = slot;
            occupiedCount += (int) ((slot | -slot) >>> 63);
        }
        int mask = table.length - 1;
        for (int i = 0; i < occupiedCount; i++) {
            int index = getFirstIndex(previousSlots[i], mask);
            while (table[index] != 0) {
                index = (index + 1) & mask;
            }
            // The tag's lowest bit becomes the ID's highest.
            table[index] = previousSlots[i] & ~previousSlots.length;
        }
        slots = table;
    }
}
