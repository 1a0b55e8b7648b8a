package dev.bobbin.core.vector;

import java.util.Arrays;

/** Records to which entries of one dictionary rows have referred. */
public final class ReferencedEntries {
    private static final int[] NO_ENTRIES = new int[0];

    private final boolean[] isReferenced;
    private int unreferencedCount;

    public ReferencedEntries(int entryCount) {
        isReferenced = new boolean[entryCount];
        unreferencedCount = entryCount;
    }

    /** Returns the entries to which only {@code rows} have referred so far, in the order of their first rows. */
    public int[] addRows(DictionaryVector rows) {
        if (unreferencedCount == 0) {
            return NO_ENTRIES;
        }
        int[] ids = rows.ids();
        int row = 0;
        while (row < rows.size() && isReferenced[ids[row]]) {
            row++;
        }
        int[] newEntries = new int[Math.min(rows.size() - row, unreferencedCount)];
        int count = 0;
        for (; row < rows.size(); row++) {
            if (!isReferenced[ids[row]]) {
                isReferenced[ids[row]] = true;
                newEntries[count++] = ids[row];
            }
        }
        unreferencedCount -= count;
        return Arrays.copyOf(newEntries, count);
    }
}
