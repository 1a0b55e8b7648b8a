package dev.bobbin.plan.stage;

import org.jspecify.annotations.Nullable;

/**
 * What one split has read in a {@code varchar} column or nested field whose order the query depends on. See {@link TextNotations}.
 *
 * @param partId a hash that identifies the column or field among those of all tables
 * @param partName names it in an error, and has a bounded length
 * @param timestampFormat the separator, the offset and, before a letter, the length of the timestamps, if there are any
 */
public record TextNotation(
        long partId, String partName, Kind kind, @Nullable String timestampFormat) {
    public enum Kind {
        /** The part is text, so every order of it is right. */
        ORDINARY_TEXT,
        /** Only markers such as {@code n/a}, or codes such as {@code USD17}. */
        MARKERS,
        /** Only dates and times whose order as text is right. */
        TEMPORAL_VALUES
    }
}
