package dev.bobbin.formats.parquet.page;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

/** The decompressed bytes of a page, read in order. A returned range is valid until the next call that returns one. */
public interface PageContent {
    /** The most that a skip has in memory at once. */
    int SKIP_STEP_BYTES = 32 * 1024;

    int getRemainingLength();

    /** Returns at least the next {@code minLength} bytes, which must not exceed the remaining length. */
    ByteRange peek(int minLength);

    /** Moves past {@code length} bytes of the last range. */
    void consume(int length);

    default ByteRange read(long length) {
        checkFormat(length >= 0 && length <= getRemainingLength(), "a section exceeds its page");
        ByteRange range = peek((int) length).getPrefix((int) length);
        consume((int) length);
        return range;
    }

    default ByteRange readRest() {
        return read(getRemainingLength());
    }

    default void skip(long length) {
        for (long done = 0; done < length; done += SKIP_STEP_BYTES) {
            read(Math.min(SKIP_STEP_BYTES, length - done));
        }
    }

    static PageContent of(ByteRange bytes) {
        return new PageContent() {
            private ByteRange rest = bytes;

            @Override
            public int getRemainingLength() {
                return rest.length();
            }

            @Override
            public ByteRange peek(int minLength) {
                return rest;
            }

            @Override
            public void consume(int length) {
                rest = rest.skipPrefix(length);
            }
        };
    }
}
