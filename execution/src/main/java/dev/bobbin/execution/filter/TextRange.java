package dev.bobbin.execution.filter;

import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The least and the greatest of a few VARCHAR keys, by which a scan skips row groups and pages. */
record TextRange(byte[] minimum, byte[] maximum) {
    /** The range of more keys seldom excludes a row group, and costs two comparisons for each row that passes. */
    private static final int MAX_KEY_COUNT = 1024;

    private static final int MAX_BOUND_BYTES = 256;

    /** Returns null if {@code parts} have no non-null key or over {@link #MAX_KEY_COUNT} keys, or if a bound is not portable. */
    static @Nullable TextRange find(List<Vector> parts) {
        if (parts.stream().mapToLong(Vector::size).sum() > MAX_KEY_COUNT) {
            return null;
        }
        byte[] minimum = null;
        byte[] maximum = null;
        for (Vector part : parts) {
            for (int row = 0; row < part.size(); row++) {
                if (!part.isNull(row)) {
                    byte[] key = ((BytesVector) part.getBase()).getBytes(part.getBaseRow(row));
                    minimum = minimum == null || Arrays.compareUnsigned(key, minimum) < 0 ? key : minimum;
                    maximum = maximum == null || Arrays.compareUnsigned(key, maximum) > 0 ? key : maximum;
                }
            }
        }
        return minimum != null && maximum != null && isPortable(minimum) && isPortable(maximum)
                ? new TextRange(minimum, maximum)
                : null;
    }

    /** Connectors convert bounds to strings. ASCII without NUL keeps its value, and its order relative to any text, in every encoding. */
    private static boolean isPortable(byte[] bound) {
        return bound.length <= MAX_BOUND_BYTES
                && IntStream.range(0, bound.length).allMatch(index -> bound[index] > 0);
    }

    /** Removes those of the non-null {@code rows[0..count)} whose value is outside the range, and returns the remaining count. */
    int retainRows(Vector values, int[] rows, int count) {
        BytesVector entries = (BytesVector) values.getBase();
        int[] entryFlags = null;
        if (entries.size() < count) {
            entryFlags = new int[entries.size()];
            Arrays.setAll(entryFlags, entry -> !entries.isNull(entry) && contains(entries, entry) ? 1 : 0);
        }
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int entry = values.getBaseRow(rows[i]);
            rows[retainedCount] = rows[i];
            retainedCount += entryFlags != null ? entryFlags[entry] : contains(entries, entry) ? 1 : 0;
        }
        return retainedCount;
    }

    private boolean contains(BytesVector text, int row) {
        int start = text.starts()[row];
        int end = start + text.lengths()[row];
        return Arrays.compareUnsigned(text.data(), start, end, minimum, 0, minimum.length) >= 0
                && Arrays.compareUnsigned(text.data(), start, end, maximum, 0, maximum.length) <= 0;
    }
}
