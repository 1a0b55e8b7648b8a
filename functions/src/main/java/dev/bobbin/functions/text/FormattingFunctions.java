package dev.bobbin.functions.text;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.INTEGER;
import static dev.bobbin.core.type.SimpleType.INTERVAL_DAY_TO_SECOND;
import static dev.bobbin.core.type.SimpleType.INTERVAL_YEAR_TO_MONTH;
import static dev.bobbin.core.type.SimpleType.JSON;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.SMALLINT;
import static dev.bobbin.core.type.SimpleType.TINYINT;
import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static dev.bobbin.functions.kernel.Errors.createNotSupportedError;
import static dev.bobbin.functions.kernel.Errors.requireArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.math.DoubleMath;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.functions.datetime.Moment;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.ParsedArgument;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.kernel.TextBuffer;
import dev.bobbin.functions.kernel.Utf8;
import dev.bobbin.functions.kernel.ValueLimits;
import dev.bobbin.functions.signature.Declarations;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Collection;
import java.util.Formatter;
import java.util.IllegalFormatException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that format numbers and other values as human-readable text, or parse such text. */
public final class FormattingFunctions {
    private static final int NANOSECOND_PRECISION = 9;
    private static final Pattern QUANTITY = Pattern.compile("\\s*(\\d+(?:\\.\\d+)?)\\s*([a-zA-Z]+)\\s*");
    private static final Pattern HUGE_WIDTH = Pattern.compile("%[-#+ 0,($.\\d]*\\d{8}");
    private static final List<String> SIZE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB", "ZB", "YB");
    private static final List<String> MAGNITUDE_SUFFIXES = List.of("", "K", "M", "B", "T", "Q");
    private static final Map<String, Double> MILLIS_BY_UNIT =
            Map.of("ns", 1e-6, "us", 1e-3, "ms", 1.0, "s", 1e3, "m", 6e4, "h", 3.6e6, "d", 8.64e7);
    private static final List<DurationUnit> DURATION_UNITS = List.of(
            new DurationUnit(" week", 604_800),
            new DurationUnit(" day", 86_400),
            new DurationUnit(" hour", 3600),
            new DurationUnit(" minute", 60),
            new DurationUnit(" second", 1));

    private record DurationUnit(String suffix, int seconds) {}

    /** Stops a format string that repeats a long argument before the result fills the heap. */
    private static final class BoundedText implements Appendable {
        private final StringBuilder text = new StringBuilder();

        @Override
        public Appendable append(CharSequence part) {
            ValueLimits.checkValueBytes(text.append(part).length());
            return this;
        }

        @Override
        public Appendable append(CharSequence part, int start, int end) {
            ValueLimits.checkValueBytes(text.append(part, start, end).length());
            return this;
        }

        @Override
        public Appendable append(char character) {
            ValueLimits.checkValueBytes(text.append(character).length());
            return this;
        }

        @Override
        public String toString() {
            return text.toString();
        }
    }

    private FormattingFunctions() {}

    public static void declareFunctions(Declarations functions) {
        functions
                .define("format", "Arguments formatted by a Java format string")
                .acceptNulls()
                .addBoundScalar("(varchar, ANY...) -> varchar", FormattingFunctions::createFormat);
        functions
                .define("format_number", "Number with three digits and a suffix for its magnitude")
                .addScalar("(bigint) -> varchar", (in, out) -> out.writeString(abbreviateNumber(in.getLong(0))))
                .addScalar(
                        "(double) -> varchar", (in, out) -> out.writeString(abbreviateNumber((long) in.getDouble(0))));
        functions
                .define("human_readable_seconds", "Seconds as weeks, days, hours, minutes and seconds")
                .addBoundScalar("(double) -> varchar", _ -> createDurationFormat());
        functions
                .define("parse_duration", "Interval from text such as '3.5m'")
                .addScalar("(varchar(x)) -> interval day to second", (in, out) -> {
                    Matcher quantity = matchQuantity(in.getString(0), MILLIS_BY_UNIT.keySet());
                    out.writeLong(DoubleMath.roundToLong(
                            Double.parseDouble(quantity.group(1))
                                    * requireNonNull(MILLIS_BY_UNIT.get(quantity.group(2))),
                            RoundingMode.HALF_UP));
                });
        functions
                .define("parse_data_size|parse_presto_data_size", "Bytes from text such as '2.3MB'")
                .addScalar("(varchar(x)) -> decimal(38,0)", (in, out) -> {
                    Matcher quantity = matchQuantity(in.getString(0), SIZE_UNITS);
                    BigDecimal factor = BigDecimal.valueOf(1024).pow(SIZE_UNITS.indexOf(quantity.group(2)));
                    out.writeDecimal(
                            new BigDecimal(quantity.group(1)).multiply(factor).setScale(0, RoundingMode.DOWN));
                });
    }

    private static Matcher matchQuantity(String text, Collection<String> units) {
        Matcher matcher = QUANTITY.matcher(text);
        if (text.length() > ValueLimits.MAX_PARSED_LENGTH || !matcher.matches() || !units.contains(matcher.group(2))) {
            throw createInvalidArgumentError(
                    "'%s' is not a number followed by one of the units %s", text, new TreeSet<>(units));
        }
        return matcher;
    }

    private static RowFunction createFormat(BoundCall call) {
        Locale locale = Locale.forLanguageTag(call.session().locale());
        ParsedArgument<String> pattern = new ParsedArgument<>(call, 0, text -> {
            // A huge width would exhaust the heap before the length of the result could be checked.
            requireArgument(!HUGE_WIDTH.matcher(text).find(), "A width or precision in the format string is too large");
            return text;
        });
        return (in, out) -> out.writeString(in.isNull(0) ? null : format(locale, pattern.get(in), in));
    }

    private static String format(Locale locale, String pattern, Arguments in) {
        @Nullable Object[] values = new Object[in.getCount() - 1];
        for (int i = 1; i < in.getCount(); i++) {
            values[i - 1] = in.isNull(i) ? null : toObject(in, i);
        }
        try {
            return new Formatter(new BoundedText(), locale)
                    .format(pattern, values)
                    .toString();
        } catch (IllegalFormatException e) {
            throw createInvalidArgumentError("Invalid format string: %s (%s)", in.getString(0), e.getMessage());
        }
    }

    private static Object toObject(Arguments in, int index) {
        Type type = in.getType(index);
        return switch (type) {
            case BOOLEAN -> in.getBoolean(index);
            case REAL -> (float) in.getDouble(index);
            case DOUBLE -> in.getDouble(index);
            case TINYINT, SMALLINT, INTEGER, BIGINT -> in.getLong(index);
            case DATE -> LocalDate.ofEpochDay(in.getLong(index));
            case DecimalType _ -> in.getDecimal(index);
            case TimestampType timestamp ->
                timestamp.withZone()
                        ? readNanos(in, index)
                        : readNanos(in, index).toLocalDateTime();
            case TimeType time when !time.withZone() -> readNanos(in, index).toLocalTime();
            case TimeType _ -> formatValue(in, index);
            case VarcharType _, CharType _ -> Utf8.getPadded(in, index).toStringUtf8();
            case JSON -> in.getString(index);
            case SimpleType.NUMBER -> Numbers.format(in.getBytes(index));
            case SimpleType.UUID, SimpleType.IPADDRESS, INTERVAL_DAY_TO_SECOND, INTERVAL_YEAR_TO_MONTH ->
                formatValue(in, index);
            default -> throw createNotSupportedError("Type not supported for formatting: " + type);
        };
    }

    private static ZonedDateTime readNanos(Arguments in, int index) {
        return Moment.read(in, index).round(NANOSECOND_PRECISION).toZonedDateTime();
    }

    private static String formatValue(Arguments in, int index) {
        return ValueFormatter.format(in.getType(index), in.getVector(index).getValue(in.getRow()));
    }

    private static String abbreviateNumber(long number) {
        double scaled = (double) number;
        int magnitude = 0;
        while (Math.abs(scaled) >= 1000 && magnitude < MAGNITUDE_SUFFIXES.size() - 1) {
            scaled /= 1000;
            magnitude++;
        }
        int scale = scaled < 10 ? 2 : scaled < 100 ? 1 : 0;
        double factor = (double) Decimals.getPowerOfTen(scale);
        long digits = (long) (Math.abs(scaled) * factor);
        // The fused operation has the sign of the exact difference, so no product is rounded to a tie.
        digits += Math.fma(Math.abs(scaled), factor, -((double) digits + 0.5)) >= 0 ? 1 : 0;
        return BigDecimal.valueOf(number < 0 ? -digits : digits, scale)
                        .stripTrailingZeros()
                        .toPlainString()
                + MAGNITUDE_SUFFIXES.get(magnitude);
    }

    private static RowFunction createDurationFormat() {
        TextBuffer text = new TextBuffer();
        return (in, out) -> {
            requireArgument(Double.isFinite(in.getDouble(0)), "Seconds must be a finite number");
            long total = Math.round(Math.abs(in.getDouble(0)));
            long remaining = total;
            text.clear();
            text.appendAscii(total == 0 ? "0 seconds" : "");
            for (DurationUnit unit : DURATION_UNITS) {
                long count = remaining / unit.seconds();
                if (count > 0) {
                    text.appendAscii(remaining < total ? ", " : "");
                    text.appendLong(count);
                    text.appendAscii(unit.suffix());
                    text.appendAscii(count > 1 ? "s" : "");
                }
                remaining -= count * unit.seconds();
            }
            text.writeTo(out);
        };
    }
}
