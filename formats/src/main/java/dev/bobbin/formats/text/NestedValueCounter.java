package dev.bobbin.formats.text;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.vector.Value;
import java.util.Collections;
import java.util.List;

/** Bounds the elements and fields that are decoded from one row, since one byte of text can stand for a whole struct. */
public final class NestedValueCounter {
    public static final long MAX_COUNT = Runtime.getRuntime().maxMemory() / 512;

    /** A null field has entries in a list and in a vector, but no object, so it counts as half a value. */
    private long halfValueCount;

    public void addValues(int count) {
        addHalfValues(2L * count);
    }

    /** Adds the fields of one struct. */
    public void addFields(List<Value> fields) {
        addHalfValues(2L * fields.size() - Collections.frequency(fields, Value.NULL));
    }

    private void addHalfValues(long count) {
        halfValueCount += count;
        if (halfValueCount > 2 * MAX_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "A row of a text file has more than %d nested values, the limit for this node's heap. Raise the heap, or declare fewer fields or a text type for the column"
                            .formatted(MAX_COUNT));
        }
    }

    public void resetCount() {
        halfValueCount = 0;
    }
}
