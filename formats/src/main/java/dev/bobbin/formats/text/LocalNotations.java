package dev.bobbin.formats.text;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether a column that is read as text has only numbers or dates, whose order as text is not their own. */
final class LocalNotations {
    static final Pattern MISSING_VALUE =
            Pattern.compile("#?n/?a|nan|nat|null|nil|none|unknown|missing|\\\\N|[-?.]", Pattern.CASE_INSENSITIVE);
    /** The markers that can mean nothing but NULL beside numbers or dates, unlike {@code -} and {@code none}, which may be zero. */
    private static final Pattern NULL_MARKER = Pattern.compile("(?i:#?n/a|null)|NA|NaT|None|<NA>|\\\\N");

    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#[A-Z/0]{3,6}[!?]");

    /** Has no digit but an exponent after a slash, as in {@code kg/m3}, unlike a code. */
    private static final Pattern UNIT = Pattern.compile("[^\\d/]*+(?:/\\D*+[23]?)?|[ck]?m[23]");

    private static final String CURRENCY = LocalNumbers.CURRENCY;

    /** Matches {@code 7,25}, {@code 1,250.5}, {@code 1 250,50 €}, {@code 1,20,000}, {@code (7.25)}, {@code 30,00-}, {@code 7%} and the zero {@code $ -}. */
    private static final Pattern NUMBER = Pattern.compile("[(+\\-−]?(?:" + CURRENCY
            + "\\h*+)?[(+\\-−]?(?:0|[1-9]\\d{0,37}|[1-9]\\d{0,2}([.,'’\\h])(?:\\d\\d\\1){0,5}\\d{3}(?:\\1\\d{3}){0,10})"
            + "(?:(?!\\1)[.,]\\d{1,38}(?:[eE][+-]\\d{1,3})?)?-?(?:\\h*+(?:%|" + CURRENCY + "))?\\)?"
            + "|" + CURRENCY + "\\h*+-|-\\h*+" + CURRENCY);

    private static final String DAY = "(?:0?[1-9]|[12]\\d|3[01])";
    private static final String YEAR = LocalDates.YEAR;
    private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\\.?";

    private static final String TIME = "\\d\\d?:\\d\\d(?::[\\d.]{2,12})?(?:\\h?[ap]m)?";
    private static final String ZONE = "(?:z|utc|gmt|[a-z]{1,3}t|[+-]\\d\\d(?::?\\d\\d)?)";

    /** A year of two digits needs slashes, a month's name or padding between points, since versions and codes have the other forms. */
    private static final Pattern DATE = Pattern.compile(
            (LocalDates.WEEKDAY
                            + "(?:D\\.? (?:de )?W (?:de )?Y|D([./-])D\\1Y|D/D/\\d\\d|(?:[0-2]\\d|3[01])\\.(?:0[1-9]|1[0-2])\\.\\d\\d|(?:D[ -])?M[ -](?:Y|\\d\\d)"
                            + "|M D,? Y|Y([./-])D\\2D|M ++D H Z Y|M ++D H Y)(?:,?[ t](?:H|\\d\\d\\.[\\d.]{5,15} [ap]m)(?: ?Z)?)?|H")
                    .replace("D", DAY)
                    .replace("Y", YEAR)
                    .replace("M", MONTH)
                    .replace("H", TIME)
                    .replace("Z", ZONE)
                    .replace("W", "\\p{L}{3,12}\\.?"),
            Pattern.CASE_INSENSITIVE);

    /** Those dates and times whose order as text is right. */
    private static final Pattern PADDED_DATE =
            Pattern.compile("\\d{4}([./])\\d\\d\\1\\d\\d(?: \\d\\d:[\\d:.]++)?|\\d\\d:[\\d:.]++");

    /** The groups are the separator, the time of day and the offset. */
    private static final Pattern ZONED_TIMESTAMP = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d([T ])(\\d\\d:[\\d:.]{2,18})(Z| ?UTC| ?[+-]\\d\\d(?::?\\d\\d)?| [A-Z]{1,3}T| [A-Z]\\w++/[\\w/]++)");

    private enum Cause {
        OFFSET("timestamps with different offsets, zones or fractional digits"),
        LOCAL_NUMBER("numbers whose separators or units allow several readings, such as 1,250 or 5%"),
        LOCAL_DATE(
                "dates or times that are not in the ISO format and allow several readings, such as 01/02/2024 or 31-Dec-24"),
        MARKER("markers such as - among numbers or dates, which nullValues can name"),
        FIRST_ROW("text in its first row, such as a unit, above numbers or dates");

        private final String description;

        Cause(String description) {
            this.description = description;
        }
    }

    private final Set<Cause> causes = EnumSet.noneOf(Cause.class);
    private @Nullable String timestampFormat;
    private long valueCount;
    private boolean hasOrdinaryText;

    static boolean isMarker(String text) {
        return MISSING_VALUE.matcher(text).matches()
                || isNullMarker(text)
                || NumberText.isNonFiniteWord(text)
                || SPREADSHEET_ERROR.matcher(text).matches();
    }

    static boolean isNullMarker(String text) {
        return text.length() <= "#N/A".length() && NULL_MARKER.matcher(text).matches();
    }

    /** Returns whether {@code text} alone shows that its column is not one of numbers or dates. */
    static boolean isOrdinaryText(String text) {
        LocalNotations notations = new LocalNotations();
        notations.addValue(text, false);
        return notations.hasOrdinaryText;
    }

    void addValue(String text, boolean isInFirstRow) {
        if (hasOrdinaryText) {
            return;
        }
        NumberText number = NumberText.parse(text);
        Matcher zoned = ZONED_TIMESTAMP.matcher(text);
        if (zoned.matches()) {
            valueCount++;
            // Only a letter sorts after the digits and the point of a longer time.
            addTimestampFormat(zoned.group(1)
                    + (zoned.group(3).endsWith("Z") || zoned.group(3).equals("UTC")
                            ? zoned.group(2).length()
                            : "")
                    + zoned.group(3));
        } else if (number != null && number.notation() != NumberText.Notation.NON_FINITE) {
            valueCount++;
            hasOrdinaryText = number.isCode();
        } else if (TextValues.isTemporal(text) || PADDED_DATE.matcher(text).matches()) {
            valueCount++;
        } else if (NUMBER.matcher(text).matches()) {
            valueCount++;
            causes.add(Cause.LOCAL_NUMBER);
        } else if (DATE.matcher(text).matches() || isLocalDate(text)) {
            valueCount++;
            causes.add(Cause.LOCAL_DATE);
        } else if (isMarker(text)) {
            causes.add(Cause.MARKER);
        } else if (isInFirstRow && UNIT.matcher(text).matches()) {
            causes.add(Cause.FIRST_ROW);
        } else {
            hasOrdinaryText = true;
        }
    }

    private static boolean isLocalDate(String text) {
        return Stream.of(CellFormat.Convention.values())
                .anyMatch(convention -> LocalDates.parseDate(text, convention).isPresent());
    }

    private void addTimestampFormat(@Nullable String format) {
        if (timestampFormat == null) {
            timestampFormat = format;
        } else if (format != null && !format.equals(timestampFormat)) {
            causes.add(Cause.OFFSET);
        }
    }

    /** Returns whether the values so far are numbers or dates whose order as text can differ from their own. */
    boolean mayBeMisordered() {
        return !hasOrdinaryText && valueCount > 0 && !causes.isEmpty();
    }

    void addOrdinaryText() {
        hasOrdinaryText = true;
    }

    void addAll(LocalNotations other) {
        causes.addAll(other.causes);
        valueCount += other.valueCount;
        hasOrdinaryText |= other.hasOrdinaryText;
        addTimestampFormat(other.timestampFormat);
    }

    /** Returns what keeps the column's numbers or dates from being read as such. It names no value, which the user may not be allowed to see. */
    Optional<String> describeCauses() {
        return hasOrdinaryText || valueCount < 2 || causes.isEmpty()
                ? Optional.empty()
                : Optional.of(causes.stream().map(cause -> cause.description).collect(Collectors.joining(", and ")));
    }
}
