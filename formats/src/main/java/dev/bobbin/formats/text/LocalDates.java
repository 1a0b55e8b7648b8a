package dev.bobbin.formats.text;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import dev.bobbin.formats.text.CellFormat.Convention;
import dev.bobbin.formats.text.CellFormat.Reading;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses dates and timestamps that have a year of four digits and are not in the ISO format. */
final class LocalDates {
    static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)(?:day|sday|nesday|rsday|urday)?\\.?,? )?";

    /** Databases write the years 1 and 9999 for an open range. */
    static final String YEAR = "(?:1[7-9]\\d\\d|2\\d\\d\\d|0001|9999)";

    private static final String TIME =
            "(?:(?:,? ++(?:at )?|[t:])(?<hour>\\d\\d?)(?<minute>:\\d\\d)(?<second>:\\d\\d(?:\\.\\d{1,9})?)?"
                    + "(?:\\h?(?<half>[ap])m)?(?: ?(?<zone>z|utc|gmt|[+-]\\d\\d(?::?\\d\\d)?))?)?";

    /** The form in which the day and the month may be swapped. */
    private static final Pattern NUMERIC_FORM = compileForm("{month}(?<separator>[./-]|\\. ){day}\\k<separator>{year}");

    /** A year before points without spaces is left out, since versions have that form. */
    private static final ImmutableList<Pattern> FORMS = ImmutableList.of(
            NUMERIC_FORM,
            compileForm("{year}(?<separator>[/-]|\\. ){month}\\k<separator>{day}\\.?"),
            compileForm("{year}[年년] ?{month}[月월] ?{day}[日일]"),
            compileForm("{day}(?:st|nd|rd|th|er|\\.)?(?: de |[ /-])?{name},?(?: de |[ /-])?{year}"),
            compileForm("{name} ++{day}(?:st|nd|rd|th)?,? {year}"));

    private static final ImmutableMap<String, Integer> MONTHS_BY_NAME = listMonthNames();

    private LocalDates() {}

    private static Pattern compileForm(String date) {
        return Pattern.compile(
                WEEKDAY
                        + date.replace("{year}", "(?<year>" + YEAR + ")")
                                .replace("{month}", "(?<month>\\d\\d?)")
                                .replace("{name}", "(?<month>\\p{L}{3,12}+)\\.?")
                                .replace("{day}", "(?<day>\\d\\d?)")
                        + TIME,
                Pattern.CASE_INSENSITIVE);
    }

    /** No name means different months in two of these languages. */
    private static ImmutableMap<String, Integer> listMonthNames() {
        Map<String, Integer> months = new HashMap<>();
        for (String language : List.of("en", "de", "es", "fr", "it", "nl", "pt")) {
            for (Month month : Month.values()) {
                for (TextStyle style : List.of(TextStyle.FULL, TextStyle.SHORT, TextStyle.SHORT_STANDALONE)) {
                    String name = month.getDisplayName(style, Locale.of(language));
                    months.put(name.toLowerCase(Locale.ROOT).replace(".", ""), month.getValue());
                }
            }
        }
        return ImmutableMap.copyOf(months);
    }

    /** Also accepts the ISO format, which is valid in every convention. */
    static Optional<Reading> parseDate(String text, Convention convention) {
        if (TextValues.isTemporal(text)
                || TextValues.parseZonedTimestamp(TextValues.NANOSECOND_INSTANT, text)
                        .isPresent()) {
            return Optional.of(new Reading(text, "", false));
        }
        for (Pattern form : FORMS) {
            Matcher date = form.matcher(text);
            if (date.matches()) {
                boolean isSwapped = form.equals(NUMERIC_FORM) && convention == Convention.DECIMAL_COMMA_OR_DAY_FIRST;
                return formatDate(date, isSwapped)
                        .flatMap(day -> formatTime(date).map(time -> new Reading(day + time, "", true)));
            }
        }
        return Optional.empty();
    }

    private static Optional<String> formatDate(Matcher date, boolean isSwapped) {
        String monthText = date.group("month").toLowerCase(Locale.ROOT);
        int month = Objects.requireNonNullElse(Ints.tryParse(monthText), MONTHS_BY_NAME.getOrDefault(monthText, 0));
        int day = Integer.parseInt(date.group("day"));
        try {
            return Optional.of(
                    LocalDate.of(Integer.parseInt(date.group("year")), isSwapped ? day : month, isSwapped ? month : day)
                            .toString());
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    /** Returns what follows the date in the ISO format. */
    private static Optional<String> formatTime(Matcher date) {
        if (date.group("hour") == null) {
            return Optional.of("");
        }
        int hour = Integer.parseInt(date.group("hour"));
        if (date.group("half") != null) {
            if (hour < 1 || hour > 12) {
                return Optional.empty();
            }
            hour = hour % 12 + (date.group("half").equalsIgnoreCase("p") ? 12 : 0);
        }
        String zone = Strings.nullToEmpty(date.group("zone"));
        return Optional.of((hour < 10 ? " 0" : " ")
                + hour
                + date.group("minute")
                + Strings.nullToEmpty(date.group("second"))
                + (!zone.isEmpty() && Character.isLetter(zone.charAt(0)) ? "Z" : zone));
    }
}
