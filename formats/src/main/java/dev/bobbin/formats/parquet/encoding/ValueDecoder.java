package dev.bobbin.formats.parquet.encoding;

import dev.bobbin.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Decodes the non-null values of one page. */
public interface ValueDecoder {
    void skip(int valueCount);

    /**
     * Consumes {@code valueCount} values and returns some. The result is valid until the next call.
     *
     * @param rows {@code count} ascending indexes into the consumed values, or null for all of them
     */
    Vector read(int valueCount, int @Nullable [] rows, int count);
}
