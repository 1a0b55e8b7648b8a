package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;

/** Resolves the numeric dictionaries of one column into a reused array, since operators are fastest on flat numbers. */
final class DictionaryFlattener {
    private long[] longs = new long[0];
    private boolean[] nullFlags = new boolean[0];

    /** Returns {@code vector}, or its values in a flat vector that is valid until the next call. */
    Vector flattenNumbers(Vector vector) {
        if (!(vector instanceof DictionaryVector encoded) || encoded.getBase() instanceof BytesVector) {
            return vector;
        }
        if (!(encoded.getBase() instanceof LongVector dictionary)) {
            return encoded.flatten();
        }
        int size = encoded.size();
        if (longs.length < size) {
            longs = new long[Math.max(size, 2 * longs.length)];
        }
        int[] ids = encoded.ids();
        long[] entries = dictionary.values();
        long[] values = longs;
        for (int row = 0; row < size; row++) {
            values[row] = entries[ids[row]];
        }
        boolean[] nullEntries = dictionary.nulls();
        if (nullEntries == null) {
            return new LongVector(size, values, null);
        }
        if (nullFlags.length < size) {
            nullFlags = new boolean[longs.length];
        }
        boolean[] nulls = nullFlags;
        boolean hasNull = false;
        for (int row = 0; row < size; row++) {
            nulls[row] = nullEntries[ids[row]];
            hasNull |= nulls[row];
        }
        return new LongVector(size, values, hasNull ? nulls : null);
    }
}
