package dev.bobbin.formats.text;

import java.util.List;
import java.util.Optional;

/**
 * The local notation of a column's numbers or dates.
 *
 * @param conventions those in which all inspected values are valid
 * @param currency the column's only currency, or the empty string
 */
public record CellFormat(List<Convention> conventions, String currency) {
    /** A column has numbers or dates, so only one half of a convention applies to it. */
    public enum Convention {
        DECIMAL_POINT_OR_MONTH_FIRST,
        DECIMAL_COMMA_OR_DAY_FIRST
    }

    /**
     * One reading of a cell.
     *
     * @param text the value as programs write it
     * @param isEvident whether the cell is in a local notation, and can hardly be a code or a list
     */
    record Reading(String text, String currency, boolean isEvident) {}

    /** @param hasSemicolons whether the file's delimiter is that of spreadsheets with decimal commas */
    static Optional<Reading> parseCell(String text, Convention convention, boolean hasSemicolons) {
        return LocalNumbers.parseNumber(text, convention, hasSemicolons)
                .or(() -> LocalDates.parseDate(text, convention));
    }

    /** Returns the value as programs write it, or empty unless {@code text} has exactly one in this format. */
    Optional<String> toCanonicalText(String text, boolean hasSemicolons) {
        List<String> readings = conventions.stream()
                .flatMap(convention -> parseCell(text, convention, hasSemicolons).stream())
                .filter(reading ->
                        reading.currency().isEmpty() || reading.currency().equals(currency))
                .map(Reading::text)
                .distinct()
                .toList();
        return readings.size() == 1 ? Optional.of(readings.getFirst()) : Optional.empty();
    }
}
