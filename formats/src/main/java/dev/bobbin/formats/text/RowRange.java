package dev.bobbin.formats.text;

/** The rows of a text file whose first byte has an offset from {@code start} up to, but not including, {@code end}. */
public record RowRange(long start, long end) {
    public static final RowRange ALL = new RowRange(0, Long.MAX_VALUE / 2);
}
