package dev.bobbin.formats.text;

import dev.bobbin.plan.stage.TextNotation;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds out whether a column that is read as text has only numbers or dates, whose order as text is not their own. */
final class LocalNotations {
    static final Pattern MISSING_VALUE =
            Pattern.compile("#?n/?a|nan|nat|null|nil|none|unknown|missing|\\\\N|[-?.]", Pattern.CASE_INSENSITIVE);

    /** Further markers, which are no evidence about a file's header. */
    private static final Pattern PLACEHOLDER = Pattern.compile(
            "[<(\\[](?:n/?a|null|nil|none|blank|missing)[>)\\]]|n\\.a\\.?|[-–—]{1,3}|\\.{2,3}|…",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#[A-Z/0]{3,6}[!?]");

    /** Has no digit but an exponent after a slash, as in {@code kg/m3}, unlike a code. */
    private static final Pattern UNIT = Pattern.compile("[^\\d/]*+(?:/\\D*+[23]?)?|[ck]?m[23]");

    private static final String CURRENCY =
            "(?:[A-Z]{0,2}\\p{Sc}|EUR|USD|GBP|CHF|JPY|CNY|INR|CAD|AUD|SEK|NOK|DKK|PLN|CZK|kr\\.?|zł)";

    /** Matches {@code 7,25}, {@code 1,250.5}, {@code 1 250,50 €}, {@code 1,20,000}, {@code (7.25)}, {@code 30,00-}, {@code 7%}, {@code ,5} and the zero {@code $ -}. */
    private static final Pattern NUMBER = Pattern.compile("[(+\\-−]?(?:" + CURRENCY
            + "\\h*+)?[(+\\-−]?(?:0|[1-9]\\d{0,37}|[1-9]\\d{0,2}([.,'’\\h])(?:\\d\\d\\1){0,5}\\d{3}(?:\\1\\d{3}){0,10})"
            + "(?:(?!\\1)[.,]\\d{1,38}(?:[eE][+-]\\d{1,3})?)?-?(?:\\h*+(?:%|" + CURRENCY + "))?\\)?"
            + "|[+\\-−]?(?:" + CURRENCY + ")?[.,]\\d{1,38}%?"
            + "|" + CURRENCY + "\\h*+-|-\\h*+" + CURRENCY);

    /** Codes, IP addresses and telephone numbers that {@link #NUMBER} matches too. */
    private static final Pattern CODE = Pattern.compile(
            "[A-Z]{3}-?\\d++|kr\\d++|\\d{1,3}(?:\\.[12]\\d\\d){3}|\\d{3}(?: \\d{3}){2}|\\+\\d{1,3}(?: \\d{3}){3,4}");

    private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)(?:day|sday|nesday|rsday|urday)?\\.?,? )?";
    private static final String DAY = "(?:0?[1-9]|[12]\\d|3[01])";

    /** Databases write the years 1 and 9999 for an open range. */
    private static final String YEAR = "(?:1[7-9]\\d\\d|2\\d\\d\\d|0001|9999)";

    /** The English names and their European cognates, but no other word with their prefix, such as {@code Market}. */
    private static final String MONTH =
            "(?:jan(?:uar[iy]?|v|vier|eiro)?|feb(?:r|ruar[iy]?|rero|braio)?|mar(?:ch|s|zo)?|apr(?:ile?)?|mayo?"
                    + "|jun(?:[ei]|[hi]o)?|jul(?:[iy]|[hi]o)?|aug(?:ust(?:i|us)?)?|sep(?:t(?:i?emb(?:er|re))?)?|oct(?:[ou]b(?:er|re))?"
                    + "|nov(?:i?emb(?:er|r[eo]))?|dec(?:emb(?:er|re))?)\\.?";

    private static final String TIME = "\\d\\d?:\\d\\d(?::[\\d.]{2,12})?(?:\\h?[ap]m)?";

    private static final String ZONE = "(?:z|utc|[a-z]{1,3}t|[+-]\\d\\d(?::?\\d\\d)?)";

    /** A year of two digits needs slashes, a month's name or padding between points, since versions and codes have the other forms. */
    private static final Pattern DATE = Pattern.compile(
            (WEEKDAY
                            + "(?:D(?:\\.|st|nd|rd|th|er)? (?:de )?W,? (?:de )?Y|Y[年년] ?D[月월] ?D[日일]|D([./-]|\\. )D\\1Y|D/D/\\d\\d"
                            + "|(?:[0-2]\\d|3[01])\\.(?:0[1-9]|1[0-2])\\.\\d\\d|(?:D[ -])?M[ -](?:Y|\\d\\d)|D/?M/?Y|M ++D(?:st|nd|rd|th)?,? Y"
                            + "|Y([./-]|\\. )D\\2D\\.?|M ++D H(?: Z)? Y)(?:(?:,? ++(?:at )?|[t:])(?:H|\\d\\d\\.[\\d.]{5,15} [ap]m)(?: ?Z)?)?|H")
                    .replace("D", DAY)
                    .replace("Y", YEAR)
                    .replace("M", MONTH)
                    .replace("H", TIME)
                    .replace("Z", ZONE)
                    .replace("W", "\\p{L}{3,12}\\.?"),
            Pattern.CASE_INSENSITIVE);

    /** Matches {@code 2024-05-01 09:00-10:30}, in which a period's end looks like an offset. */
    private static final Pattern TIME_RANGE = Pattern.compile("[\\d./-]{8,10} \\d\\d?:\\d\\d ?-\\d\\d(?::\\d\\d)?");

    /** Those dates and times whose order as text is right. */
    private static final Pattern PADDED_DATE =
            Pattern.compile("\\d{4}([./])\\d\\d\\1\\d\\d(?: \\d\\d:[\\d:.]++)?|\\d\\d:[\\d:.]++");

    /** The groups are the separator, the time of day and the offset. */
    private static final Pattern ZONED_TIMESTAMP = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d([T ])(\\d\\d:[\\d:.]{2,18})(Z| ?UTC| ?[+-]\\d\\d(?::?\\d\\d)?| [A-Z]{1,3}T| [A-Z]\\w{1,20}+/[\\w/]{1,40}+)");

    /** Splits report only these formats or the inspected one, which bounds the {@link TextNotation}s of a column. */
    private static final Pattern UTC_FORMAT = Pattern.compile("[T ]\\d*+(?:Z| ?UTC| Etc/UTC| ?\\+00(?::?00)?)");

    /** A longer integer with a plus sign may be a telephone number. */
    private static final int MAX_SIGNED_DIGIT_COUNT = 6;

    private static final int ISO_DATE_LENGTH = "2024-01-01".length();

    enum Cause {
        OFFSET("timestamps with different offsets, zones or fractional digits"),
        LOCAL_NUMBER("numbers with separators or units, such as decimal commas"),
        LOCAL_DATE("dates or times that are not in the ISO format"),
        MARKER("markers such as n/a among numbers or dates, which nullValues can name"),
        FIRST_ROW("text in its first row, such as a unit, above numbers or dates"),
        SEPARATOR("timestamps with a T beside timestamps with a space"),
        CODE_LIKE_NUMBER("integers with a plus sign, -0, or integers beyond a bigint"),
        JSON_STRING("empty strings or quoted numbers among numbers");

        private final String description;

        Cause(String description) {
            this.description = description;
        }
    }

    /** The kinds of values that give a {@link Cause} only in a combination. */
    enum Trait {
        UNQUOTED_NUMBER,
        NEGATIVE_NUMBER,
        INTEGER_WITH_PLUS,
        BEYOND_BIGINT,
        NUMBER_OF_19_DIGITS,
        NUMBER_OF_20_DIGITS,
        OTHER_NUMBER,
        QUOTED_NUMBER,
        BLANK_STRING,
        T_SEPARATOR,
        SPACE_SEPARATOR
    }

    /** The state after values without ordinary text. */
    record Summary(
            List<Cause> causes,
            List<Trait> traits,
            @Nullable String timestampFormat,
            long valueCount,
            long codeCount) {}

    private final Set<Cause> causes = EnumSet.noneOf(Cause.class);
    private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
    private @Nullable String timestampFormat;
    private long valueCount;

    /** The values that match {@link #CODE}, which are amounts only beside other numbers. */
    private long codeCount;

    private boolean hasOrdinaryText;

    LocalNotations() {}

    LocalNotations(Summary summary) {
        causes.addAll(summary.causes());
        traits.addAll(summary.traits());
        timestampFormat = summary.timestampFormat();
        valueCount = summary.valueCount();
        codeCount = summary.codeCount();
    }

    static boolean isMarker(String text) {
        return MISSING_VALUE.matcher(text).matches()
                || PLACEHOLDER.matcher(text).matches()
                || NumberText.isNonFiniteWord(text)
                || SPREADSHEET_ERROR.matcher(text).matches();
    }

    /** Returns whether {@code text} alone shows that its column is not one of numbers or dates. */
    static boolean isOrdinaryText(String text) {
        LocalNotations notations = new LocalNotations();
        notations.addValue(text, false);
        return notations.hasOrdinaryText() || notations.codeCount > 0;
    }

    void addValue(String text, boolean isInFirstRow) {
        if (hasOrdinaryText) {
            return;
        }
        NumberText number = NumberText.parse(text);
        Matcher zoned = ZONED_TIMESTAMP.matcher(text);
        if (TIME_RANGE.matcher(text).matches()) {
            hasOrdinaryText = true;
        } else if (zoned.matches()) {
            valueCount++;
            // Only a letter sorts after the digits and the point of a longer time.
            addTimestampFormat(zoned.group(1)
                    + (zoned.group(3).endsWith("Z") || zoned.group(3).equals("UTC")
                            ? zoned.group(2).length()
                            : "")
                    + zoned.group(3));
        } else if (number != null && number.notation() != NumberText.Notation.NON_FINITE) {
            addNumber(number);
        } else if (TextValues.isTemporal(text)) {
            valueCount++;
            if (text.length() > ISO_DATE_LENGTH) {
                addTrait(text.charAt(ISO_DATE_LENGTH) == 'T' ? Trait.T_SEPARATOR : Trait.SPACE_SEPARATOR);
            }
        } else if (PADDED_DATE.matcher(text).matches()) {
            valueCount++;
        } else if (NUMBER.matcher(text).matches()) {
            valueCount++;
            codeCount += CODE.matcher(text).matches() ? 1 : 0;
            causes.add(Cause.LOCAL_NUMBER);
        } else if (DATE.matcher(text).matches()) {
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

    private void addNumber(NumberText number) {
        String text = number.text();
        valueCount++;
        addTrait(Trait.UNQUOTED_NUMBER);
        if (text.startsWith("-")) {
            addTrait(Trait.NEGATIVE_NUMBER);
        }
        addTrait(
                switch (text.length() == number.integerDigitCount() ? text.length() : 0) {
                    case 19 -> Trait.NUMBER_OF_19_DIGITS;
                    case 20 -> Trait.NUMBER_OF_20_DIGITS;
                    default -> Trait.OTHER_NUMBER;
                });
        if (!number.isCode()) {
            return;
        }
        if (number.hasLeadingZero()) {
            hasOrdinaryText = true;
        } else if (text.startsWith("+") && number.integerDigitCount() <= MAX_SIGNED_DIGIT_COUNT) {
            addTrait(Trait.INTEGER_WITH_PLUS);
        } else if (text.equals("-0")) {
            causes.add(Cause.CODE_LIKE_NUMBER);
        } else if (!text.startsWith("+") && new BigInteger(text).bitLength() <= Long.SIZE) {
            addTrait(Trait.BEYOND_BIGINT);
        } else {
            hasOrdinaryText = true;
        }
    }

    /** Adds a string of a JSON file. */
    void addString(String text) {
        NumberText number = NumberText.parse(text);
        if (text.isBlank()) {
            addTrait(Trait.BLANK_STRING);
        } else if (number == null) {
            addValue(text, false);
        } else if (number.isCode()) {
            hasOrdinaryText = true;
        } else {
            valueCount++;
            addTrait(Trait.QUOTED_NUMBER);
        }
    }

    private void addTrait(Trait trait) {
        if (!traits.add(trait)) {
            return;
        }
        if (traits.contains(Trait.T_SEPARATOR) && traits.contains(Trait.SPACE_SEPARATOR)) {
            causes.add(Cause.SEPARATOR);
        }
        if ((traits.contains(Trait.INTEGER_WITH_PLUS) && traits.contains(Trait.NEGATIVE_NUMBER))
                || (traits.contains(Trait.BEYOND_BIGINT) && hasDifferentWidths())) {
            causes.add(Cause.CODE_LIKE_NUMBER);
        }
        if (traits.contains(Trait.UNQUOTED_NUMBER)
                && (traits.contains(Trait.QUOTED_NUMBER) || traits.contains(Trait.BLANK_STRING))) {
            causes.add(Cause.JSON_STRING);
        }
    }

    private boolean hasDifferentWidths() {
        return traits.contains(Trait.OTHER_NUMBER)
                || (traits.contains(Trait.NUMBER_OF_19_DIGITS) && traits.contains(Trait.NUMBER_OF_20_DIGITS));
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
        return !hasOrdinaryText() && valueCount > 0 && !causes.isEmpty();
    }

    /** Returns whether there are values so far, and all are markers or blank strings. */
    boolean hasOnlyMarkers() {
        return !hasOrdinaryText()
                && valueCount == 0
                && (causes.isEmpty() ? traits.contains(Trait.BLANK_STRING) : causes.equals(EnumSet.of(Cause.MARKER)));
    }

    /** Returns whether the values so far are timestamps with one offset, which daylight saving time may change. */
    boolean mayChangeOffset() {
        return !hasOrdinaryText()
                && causes.isEmpty()
                && timestampFormat != null
                && !UTC_FORMAT.matcher(timestampFormat).matches();
    }

    /**
     * Returns whether, in a column of timestamps, {@code text} differs from the value {@code added} only in digits before the offset. That takes a
     * fraction of the time of {@link #addValue}.
     */
    boolean hasTimestampFormatOf(String added, String text) {
        int length = text.length();
        if (timestampFormat == null || length != added.length() || length < "2024-01-01T10:00Z".length()) {
            return false;
        }
        int digitEnd = text.endsWith("Z") ? length : length - "+01:00".length();
        for (int index = 0; index < length; index++) {
            char first = added.charAt(index);
            char second = text.charAt(index);
            if (first != second && (index >= digitEnd || !isDigit(first) || !isDigit(second))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    /** A quoted number is a code unless others have no quotes, {@code +49} unless others are negative, and a long integer unless the widths differ. */
    boolean hasOrdinaryText() {
        return hasOrdinaryText
                || (traits.contains(Trait.BEYOND_BIGINT) && !hasDifferentWidths())
                || (traits.contains(Trait.QUOTED_NUMBER) && !traits.contains(Trait.UNQUOTED_NUMBER))
                || (traits.contains(Trait.INTEGER_WITH_PLUS) && !traits.contains(Trait.NEGATIVE_NUMBER));
    }

    boolean hasTextInFirstRow() {
        return causes.contains(Cause.FIRST_ROW);
    }

    /** Returns the form of values that have no ordinary text, and no {@linkplain #describeLateCauses cause} among themselves. */
    TextNotation toForm(long partId, String partName) {
        String separator =
                traits.contains(Trait.T_SEPARATOR) ? "T" : traits.contains(Trait.SPACE_SEPARATOR) ? " " : null;
        return new TextNotation(
                partId,
                partName,
                valueCount > codeCount ? TextNotation.Kind.TEMPORAL_VALUES : TextNotation.Kind.MARKERS,
                timestampFormat == null ? separator : timestampFormat);
    }

    Summary summarizeValues() {
        return new Summary(List.copyOf(causes), List.copyOf(traits), timestampFormat, valueCount, codeCount);
    }

    void addOrdinaryText() {
        hasOrdinaryText = true;
    }

    void addAll(LocalNotations other) {
        causes.addAll(other.causes);
        other.traits.forEach(this::addTrait);
        valueCount += other.valueCount;
        codeCount += other.codeCount;
        hasOrdinaryText |= other.hasOrdinaryText;
        addTimestampFormat(other.timestampFormat);
    }

    /** Returns what keeps the column's numbers or dates from being read as such. It names no value, which the user may not be allowed to see. */
    Optional<String> describeCauses() {
        return hasOrdinaryText() || valueCount < 2 || valueCount == codeCount || causes.isEmpty()
                ? Optional.empty()
                : Optional.of(joinCauses());
    }

    /**
     * Like {@link #describeCauses} for a split, which has added one value to {@code earlier}. Other splits may have further values, so one
     * number suffices, and so does a local offset that the inspected rows lack.
     */
    Optional<String> describeLateCauses(LocalNotations earlier) {
        if (earlier.timestampFormat == null && mayChangeOffset()) {
            return Optional.of("timestamps whose offset from UTC the inspected rows do not show");
        }
        boolean isChanged = valueCount > earlier.valueCount || !causes.equals(earlier.causes);
        return isChanged && mayBeMisordered() && valueCount > codeCount ? Optional.of(joinCauses()) : Optional.empty();
    }

    private String joinCauses() {
        return causes.stream().map(cause -> cause.description).collect(Collectors.joining(", and "));
    }
}
