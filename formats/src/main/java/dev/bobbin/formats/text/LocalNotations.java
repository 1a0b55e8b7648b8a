package dev.bobbin.formats.text;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds out whether a column that is read as text has only numbers or dates, whose order as text is not their own. */
final class LocalNotations {
    static final Pattern MISSING_VALUE =
            Pattern.compile("#?n/?a|nan|null|nil|none|unknown|missing|\\\\N|[-?.]", Pattern.CASE_INSENSITIVE);
    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#[A-Z/0]{3,6}[!?]");

    /** Matches {@code 7,25}, {@code 1,250.5}, {@code 1 250,50 €}, {@code $7}, {@code (7.25)} and {@code 7%}. */
    private static final Pattern NUMBER = Pattern.compile(
            "[(+-]?(?:\\p{Sc}\\h?)?[(+-]?(?:0|[1-9]\\d{0,37}|[1-9]\\d{0,2}(?:([.,'’\\h])\\d{3}(?:\\1\\d{3}){0,10}))"
                    + "(?:(?!\\1)[.,]\\d{1,38}(?:[eE][+-]\\d{1,3})?)?(?:\\h?[%\\p{Sc}])?\\)?");

    private static final String DAY = "(?:0?[1-9]|[12]\\d|3[01])";
    private static final String YEAR = "(?:19|20)\\d\\d";
    private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\\.?";

    /** A year of two digits needs slashes or a month's name, since versions and codes have the other forms. */
    private static final Pattern DATE = Pattern.compile(
            "(?:D([./-])D\\1Y|D/D/\\d\\d|D[ -]M[ -](?:Y|\\d\\d)|M D,? Y|Y([./-])(?:[1-9]\\2D|D\\2[1-9]))(?:,?[ T]\\d\\d?:[\\d:.]{2,15}(?:\\h?[ap]m)?)?"
                    .replace("D", DAY)
                    .replace("Y", YEAR)
                    .replace("M", MONTH),
            Pattern.CASE_INSENSITIVE);

    private enum Cause {
        LOCAL_NUMBER("numbers with separators or units, such as decimal commas"),
        LOCAL_DATE("dates that are not in the ISO format"),
        MARKER("markers such as n/a among numbers or dates, which nullValues can name"),
        FIRST_ROW("text in its first row, such as a unit, above numbers or dates");

        private final String description;

        Cause(String description) {
            this.description = description;
        }
    }

    private final Set<Cause> causes = EnumSet.noneOf(Cause.class);
    private long valueCount;
    private boolean hasOrdinaryText;

    void addValue(String text, boolean isInFirstRow) {
        if (hasOrdinaryText) {
            return;
        }
        NumberText number = NumberText.parse(text);
        if (number != null) {
            valueCount++;
            hasOrdinaryText = number.isCode();
        } else if (TextValues.isTemporal(text)) {
            valueCount++;
        } else if (NUMBER.matcher(text).matches()) {
            valueCount++;
            causes.add(Cause.LOCAL_NUMBER);
        } else if (DATE.matcher(text).matches()) {
            valueCount++;
            causes.add(Cause.LOCAL_DATE);
        } else if (MISSING_VALUE.matcher(text).matches()
                || SPREADSHEET_ERROR.matcher(text).matches()) {
            causes.add(Cause.MARKER);
        } else if (isInFirstRow && text.chars().noneMatch(Character::isDigit)) {
            causes.add(Cause.FIRST_ROW);
        } else {
            hasOrdinaryText = true;
        }
    }

    void addOrdinaryText() {
        hasOrdinaryText = true;
    }

    void addAll(LocalNotations other) {
        causes.addAll(other.causes);
        valueCount += other.valueCount;
        hasOrdinaryText |= other.hasOrdinaryText;
    }

    /** Returns what keeps the column's numbers or dates from being read as such. It names no value, which the user may not be allowed to see. */
    Optional<String> describeCauses() {
        return hasOrdinaryText || valueCount < 2 || causes.isEmpty()
                ? Optional.empty()
                : Optional.of(causes.stream().map(cause -> cause.description).collect(Collectors.joining(", and ")));
    }
}
