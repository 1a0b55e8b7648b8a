package dev.bobbin.formats.parquet;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.formats.parquet.encoding.HybridDecoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the levels and values of one leaf of a nested column, a whole number of rows at a time. */
final class LeafReader implements AutoCloseable {
    private static final int LEVEL_BUFFER_SIZE = 1024;

    /** Two levels, and a number or a range. */
    private static final int ENTRY_OVERHEAD_BYTES = 16;

    private final PageCursor cursor;
    private final int maxDefinitionLevel;
    private final VectorBuilder values;
    /** Repetition levels are decoded ahead, since a row ends only where the next begins. */
    private int[] pendingLevels = new int[LEVEL_BUFFER_SIZE];

    private int pendingStart;
    private int pendingEnd;
    private PageCursor.@Nullable Page page;
    private int undecodedLevelCount;
    private int[] repetitionLevels = new int[LEVEL_BUFFER_SIZE];
    private int[] definitionLevels = new int[LEVEL_BUFFER_SIZE];
    private int entryCount;

    LeafReader(PageCursor cursor, ParquetField.Primitive field, Type type) {
        this.cursor = cursor;
        maxDefinitionLevel = field.header().definitionLevel();
        values = VectorBuilder.create(type, 0);
    }

    /** Estimates the decoded size of the chunk's {@code valueCount} entries from its first page and its stored size. */
    long estimateChunkSizeBytes(long valueCount) {
        fillPendingLevels();
        return ENTRY_OVERHEAD_BYTES * valueCount
                + Math.max(cursor.getChunkSizeBytes(), cursor.getValueSizeBytes() * valueCount);
    }

    /** Returns how many of the next {@code maxRowCount} rows, at least one, begin in the current page and fit in {@code maxBytes}. */
    int getRowLimit(long maxBytes, int maxRowCount) {
        checkFormat(fillPendingLevels(), "a nested column has too few rows");
        long maxEntryCount = maxBytes / (ENTRY_OVERHEAD_BYTES + (long) cursor.getValueSizeBytes());
        int rowCount = 0;
        for (int offset = 1; offset <= maxEntryCount && rowCount < maxRowCount; offset++) {
            if (pendingStart + offset == pendingEnd) {
                if (undecodedLevelCount == 0) {
                    return rowCount + 1;
                }
                decodePendingLevels();
            }
            rowCount += pendingLevels[pendingStart + offset] == 0 ? 1 : 0;
        }
        return Math.max(1, rowCount);
    }

    int getEntryCount() {
        return entryCount;
    }

    int getRepetitionLevel(int entry) {
        return repetitionLevels[entry];
    }

    int getDefinitionLevel(int entry) {
        return definitionLevels[entry];
    }

    /** Returns the non-null values of the entries. */
    FlatVector getValues() {
        return values.build();
    }

    /** Replaces the entries with those of the next {@code rowCount} rows. */
    void readRows(int rowCount) {
        entryCount = 0;
        values.reset();
        int startedRowCount = 0;
        while (fillPendingLevels()) {
            int end = pendingStart;
            int maxEnd = Math.min(pendingEnd, pendingStart + LEVEL_BUFFER_SIZE);
            while (end < maxEnd && (pendingLevels[end] != 0 || startedRowCount < rowCount)) {
                startedRowCount += pendingLevels[end++] == 0 ? 1 : 0;
            }
            appendEntries(end - pendingStart);
            if (end < maxEnd) {
                break;
            }
        }
        checkFormat(startedRowCount == rowCount && repetitionLevels[0] == 0, "a nested column has too few rows");
    }

    private boolean fillPendingLevels() {
        if (pendingStart < pendingEnd) {
            return true;
        }
        if (undecodedLevelCount == 0) {
            if (!cursor.hasNextPage()) {
                return false;
            }
            undecodedLevelCount = cursor.advancePage();
            page = cursor.openPage();
        }
        decodePendingLevels();
        return true;
    }

    /** Appends further repetition levels of the current page to the pending ones. */
    private void decodePendingLevels() {
        int count = Math.min(undecodedLevelCount, LEVEL_BUFFER_SIZE);
        if (pendingStart > 0) {
            pendingEnd -= pendingStart;
            System.arraycopy(pendingLevels, pendingStart, pendingLevels, 0, pendingEnd);
            pendingStart = 0;
        }
        pendingLevels = Ints.ensureCapacity(pendingLevels, pendingEnd + count, pendingEnd);
        HybridDecoder levels = requireNonNull(page).repetitionLevels();
        if (levels != null) {
            levels.read(pendingLevels, pendingEnd, count);
        }
        pendingEnd += count;
        undecodedLevelCount -= count;
    }

    private void appendEntries(int count) {
        if (entryCount + count > repetitionLevels.length) {
            ThreadControl.checkArraySize(2L * Integer.BYTES * (entryCount + count));
            repetitionLevels = Arrays.copyOf(repetitionLevels, 2 * (entryCount + count));
            definitionLevels = Arrays.copyOf(definitionLevels, repetitionLevels.length);
        }
        System.arraycopy(pendingLevels, pendingStart, repetitionLevels, entryCount, count);
        PageCursor.Page current = requireNonNull(page);
        HybridDecoder levels = current.definitionLevels();
        if (levels != null) {
            levels.read(definitionLevels, entryCount, count);
        }
        int valueCount = 0;
        for (int entry = entryCount; entry < entryCount + count; entry++) {
            checkFormat(definitionLevels[entry] <= maxDefinitionLevel, "a definition level exceeds its maximum");
            valueCount += definitionLevels[entry] == maxDefinitionLevel ? 1 : 0;
        }
        if (valueCount > 0) {
            values.appendAll(cursor.readValues(current, valueCount, null, valueCount));
        }
        pendingStart += count;
        entryCount += count;
    }

    @Override
    public void close() {
        cursor.close();
    }
}
