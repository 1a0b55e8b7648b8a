package dev.bobbin.formats.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.bobbin.formats.text.CellFormat.Convention;
import dev.bobbin.formats.text.CellFormat.Reading;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses numbers with digit groups, a decimal comma, a currency or the signs of accounting. */
final class LocalNumbers {
    static final String CURRENCY =
            "(?:[A-Z]{0,2}\\p{Sc}|EUR|USD|GBP|CHF|JPY|CNY|INR|CAD|AUD|SEK|NOK|DKK|PLN|CZK|kr\\.?|zł)";

    /** A dash in place of the digits is a spreadsheet's zero, which needs a currency. */
    private static final String TEMPLATE =
            "(?<sign1>[(\\-−])?(?:(?<currency1>" + CURRENCY + ")\\h*+)?(?:(?<zero>-)|(?<sign2>[(\\-−])?"
                    + "(?<integer>0|[1-9]\\d{0,37}|(?<firstGroup>[1-9]\\d{0,2})(?<separator>[%s'’\\h])(?<shortGroups>(?:\\d\\d\\k<separator>){1,5})?\\d{3}(?:\\k<separator>\\d{3}){0,10})"
                    + "(?:[%s](?<fraction>\\d{1,38})(?<exponent>[eE][+-]\\d{1,3})?)?(?<sign3>-)?)(?:\\h*+(?<currency2>"
                    + CURRENCY
                    + "))?(?<close>\\))?";

    private static final Pattern WITH_DECIMAL_POINT = Pattern.compile(TEMPLATE.formatted(",", "."));
    private static final Pattern WITH_DECIMAL_COMMA = Pattern.compile(TEMPLATE.formatted(".", ","));

    private LocalNumbers() {}

    static Optional<Reading> parseNumber(String text, Convention convention, boolean hasSemicolons) {
        boolean hasDecimalComma = convention == Convention.DECIMAL_COMMA_OR_DAY_FIRST;
        NumberText plain = NumberText.parse(text);
        if (plain != null && (!hasDecimalComma || text.indexOf('.') < 0)) {
            return Optional.of(new Reading(text, "", false));
        }
        Matcher number = (hasDecimalComma ? WITH_DECIMAL_COMMA : WITH_DECIMAL_POINT).matcher(text);
        // Another file's decimal commas do not make 1.234 an integer in a file that no such spreadsheet has saved.
        if ((plain != null && !hasSemicolons) || !number.matches()) {
            return Optional.empty();
        }
        List<String> signs = listGroups(number, "sign1", "sign2", "sign3");
        List<String> currencies = listGroups(number, "currency1", "currency2");
        if (signs.size() > 1 || currencies.size() > 1 || signs.contains("(") != (number.group("close") != null)) {
            return Optional.empty();
        }
        String currency = String.join("", currencies);
        if (number.group("zero") != null) {
            return currency.isEmpty() ? Optional.empty() : Optional.of(new Reading("0", currency, true));
        }
        String fraction = number.group("fraction");
        String canonical = (signs.isEmpty() ? "" : "-")
                + CharMatcher.inRange('0', '9').retainFrom(number.group("integer"))
                + (fraction == null ? "" : "." + fraction + Strings.nullToEmpty(number.group("exponent")));
        boolean isEvident = !currency.isEmpty()
                || (fraction == null
                        ? hasEvidentGroups(number, hasSemicolons)
                                || (signs.contains("−") && number.group("separator") == null)
                        : !hasDecimalComma || hasSemicolons || number.group("separator") != null);
        return Optional.of(new Reading(canonical, currency, isEvident && plain == null));
    }

    /** Groups of equal length may be a code or a list, and points an address. */
    private static boolean hasEvidentGroups(Matcher number, boolean hasSemicolons) {
        String separator = number.group("separator");
        return separator != null
                && number.group("firstGroup").length() < 3
                && number.group("shortGroups") == null
                && (hasSemicolons || !separator.equals("."));
    }

    private static List<String> listGroups(Matcher matcher, String... names) {
        return Stream.of(names).map(matcher::group).filter(Objects::nonNull).toList();
    }
}
