package dev.bobbin.functions.datetime;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.bobbin.core.type.TimeUnits.MILLIS_PER_DAY;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the text of interval literals to months or milliseconds. */
public final class IntervalParser {
    private static final List<String> FIELDS = List.of("year", "month", "day", "hour", "minute", "second");
    private static final List<String> SEPARATORS = List.of("", "-", "", " ", ":", ":");
    private static final long[] UNIT_SIZES = {12, 1, MILLIS_PER_DAY, 3_600_000, 60_000, 1000};

    private IntervalParser() {}

    /** Parses {@code text}, in which the fields after {@code startField} are optional. */
    public static long parse(String text, String startField, String endField) {
        int first = FIELDS.indexOf(startField);
        int last = FIELDS.indexOf(endField);
        checkArgument(
                first >= 0 && first <= last && (first < 2) == (last < 2),
                "Invalid fields %s to %s",
                startField,
                endField);
        StringBuilder pattern = new StringBuilder("([-+]?)");
        for (int field = first; field <= last; field++) {
            String number = field == FIELDS.size() - 1 ? "(\\d+(?:\\.\\d*)?)" : "(\\d+)";
            pattern.append(field == first ? number : "(?:" + SEPARATORS.get(field) + number);
        }
        // The groups are nested, so that only trailing fields can be absent.
        pattern.repeat(")?", last - first);
        Matcher matcher = Pattern.compile(pattern.toString()).matcher(text.strip());
        checkArgument(matcher.matches(), "Invalid interval %s", text);
        BigDecimal total = BigDecimal.ZERO;
        for (int field = first; field <= last; field++) {
            String number = matcher.group(field - first + 2);
            if (number != null) {
                total = total.add(new BigDecimal(number).multiply(BigDecimal.valueOf(UNIT_SIZES[field])));
            }
        }
        return (matcher.group(1).equals("-") ? total.negate() : total)
                .toBigInteger()
                .longValueExact();
    }
}
