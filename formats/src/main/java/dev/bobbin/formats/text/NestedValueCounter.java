package dev.bobbin.formats.text;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;

/** Bounds the elements and fields that are decoded from one row, since one byte of text can stand for a whole struct. */
public final class NestedValueCounter {
    public static final long MAX_COUNT = Runtime.getRuntime().maxMemory() / 512;

    private long valueCount;

    public void addValues(int count) {
        valueCount += count;
        if (valueCount > MAX_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "A row of a text file has more than %d nested values, the limit for this node's heap"
                            .formatted(MAX_COUNT));
        }
    }

    public void resetCount() {
        valueCount = 0;
    }
}
