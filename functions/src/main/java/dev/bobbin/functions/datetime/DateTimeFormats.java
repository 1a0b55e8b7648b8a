package dev.bobbin.functions.datetime;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.bobbin.core.type.TimeUnits.MILLIS_PER_DAY;
import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static dev.bobbin.functions.kernel.Errors.requireArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.ParsedArgument;
import dev.bobbin.functions.signature.Declarations;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.joda.time.DateTime;
import org.joda.time.DateTimeZone;
import org.joda.time.chrono.ISOChronology;
import org.joda.time.format.DateTimeFormat;
import org.joda.time.format.DateTimeFormatter;
import org.joda.time.format.DateTimeFormatterBuilder;
import org.joda.time.format.ISODateTimeFormat;

/** The functions that format and parse timestamps by Joda-Time, MySQL and ISO 8601 patterns. */
public final class DateTimeFormats {
    private static final int TWO_DIGIT_YEAR_PIVOT = 2020;
    private static final Map<Character, String> JODA_PATTERNS_BY_SPECIFIER = ImmutableMap.<Character, String>builder()
            .put('a', "EEE")
            .put('b', "MMM")
            .put('c', "M")
            .put('d', "dd")
            .put('e', "d")
            .put('H', "HH")
            .put('h', "hh")
            .put('I', "hh")
            .put('i', "mm")
            .put('j', "DDD")
            .put('k', "H")
            .put('l', "h")
            .put('M', "MMMM")
            .put('m', "MM")
            .put('p', "a")
            .put('r', "hh:mm:ss a")
            .put('S', "ss")
            .put('s', "ss")
            .put('T', "HH:mm:ss")
            .put('v', "ww")
            .put('W', "EEEE")
            .buildOrThrow();

    private DateTimeFormats() {}

    public static void declareFunctions(Declarations functions) {
        for (String type : DateTimeFields.TIMESTAMPS) {
            String signature = "(" + type + ", varchar(x)) -> varchar";
            functions
                    .define("date_format", "Timestamp formatted by a MySQL pattern")
                    .addKernel(signature, bindPrinter(FixedWidthFormat::new, DateTimeFormats::parseMySqlPattern));
            functions
                    .define("format_datetime", "Timestamp formatted by a Joda-Time pattern")
                    .addKernel(
                            signature,
                            bindPrinter(
                                    FixedWidthFormat::ofJodaPattern,
                                    type.endsWith("with time zone")
                                            ? DateTimeFormat::forPattern
                                            : DateTimeFormats::parseLocalPattern));
        }
        functions
                .define("date_parse", "Timestamp parsed by a MySQL pattern")
                .addKernel("(varchar(x), varchar(y)) -> timestamp(3)", DateTimeFormats::createDateParse);
        functions
                .define("parse_datetime", "Timestamp parsed by a Joda-Time pattern")
                .addKernel(
                        "(varchar(x), varchar(y)) -> timestamp(3) with time zone",
                        bindPattern(
                                DateTimeFormat::forPattern,
                                (formatter, in, out) -> parseMoment(formatter, in.getSessionZoneKey(), in)
                                        .write(out)));
        functions
                .define("from_iso8601_date", "Date parsed from ISO 8601 text")
                .addBoundScalar("(varchar(x)) -> date", _ -> {
                    FixedWidthFormat common = new FixedWidthFormat("%Y-%m-%d");
                    return (in, out) -> parseLocal(common, ISODateTimeFormat.dateElementParser(), in)
                            .write(out);
                });
        functions
                .define("from_iso8601_timestamp", "Timestamp parsed from ISO 8601 text")
                .addScalar(
                        "(varchar(x)) -> timestamp(3) with time zone",
                        (in, out) -> parseMoment(ISODateTimeFormat.dateTimeParser(), in.getSessionZoneKey(), in)
                                .write(out));
        functions
                .define("from_iso8601_timestamp_nanos", "Timestamp with nanoseconds parsed from ISO 8601 text")
                .addScalar(
                        "(varchar(x)) -> timestamp(9) with time zone",
                        (in, out) -> parseIsoNanos(in).write(out));
        functions
                .define("to_iso8601", "Date or timestamp as ISO 8601 text")
                .addScalar(
                        "(date) -> varchar(16)",
                        (in, out) -> out.writeString(
                                ISODateTimeFormat.date().withZoneUTC().print(in.getLong(0) * MILLIS_PER_DAY)))
                .deriveReturnType(types -> {
                    TimestampType type = (TimestampType) types.getFirst();
                    return new VarcharType(
                            22 + Math.min(type.precision(), 1) + type.precision() + (type.withZone() ? 6 : 0));
                })
                .addScalar("(timestamp(p)) -> varchar(n)", DateTimeFormats::formatIso)
                .addScalar("(timestamp(p) with time zone) -> varchar(n)", DateTimeFormats::formatIso);
    }

    private static KernelFactory bindPrinter(
            Function<String, FixedWidthFormat> commonParser, Function<String, DateTimeFormatter> generalParser) {
        return call -> {
            ParsedArgument<FixedWidthFormat> common = new ParsedArgument<>(call, 1, commonParser);
            return bindPattern(generalParser, (formatter, in, out) -> {
                        Moment moment = Moment.read(in, 0).round(3);
                        if (!common.get(in).tryPrint(moment.getLocalMicros(), out)) {
                            formatMoment(formatter, moment, out);
                        }
                    })
                    .create(call);
        };
    }

    private static DateTimeFormatter parseLocalPattern(String pattern) {
        checkArgument(
                CharMatcher.anyOf("Zz").matchesNoneOf(pattern.replaceAll("'[^']*'?", "")),
                "Z and z need a timestamp with time zone");
        return DateTimeFormat.forPattern(pattern);
    }

    private static Kernel createDateParse(BoundCall call) {
        ParsedArgument<FixedWidthFormat> common = new ParsedArgument<>(call, 1, FixedWidthFormat::new);
        return bindPattern(
                        DateTimeFormats::parseMySqlPattern,
                        (formatter, in, out) ->
                                parseLocal(common.get(in), formatter, in).write(out))
                .create(call);
    }

    private static Moment parseLocal(FixedWidthFormat common, DateTimeFormatter general, Arguments in) {
        long micros = common.parseMicros(in.getSlice(0));
        return micros == FixedWidthFormat.NO_MATCH
                ? parseMoment(general, TimeZones.UTC_KEY, in)
                : new Moment(micros, 0, TimeZones.UTC_KEY);
    }

    private static KernelFactory bindPattern(
            Function<String, DateTimeFormatter> parser, ParsedArgument.ParsedRowFunction<DateTimeFormatter> function) {
        return call -> ParsedArgument.bind(
                        1,
                        pattern -> {
                            try {
                                DateTimeFormatter formatter = parser.apply(pattern)
                                        .withLocale(Locale.forLanguageTag(
                                                call.session().locale()))
                                        .withZoneUTC();
                                requireArgument(
                                        call.getType(0) instanceof VarcharType
                                                ? formatter.isParser()
                                                : formatter.isPrinter(),
                                        "The pattern does not apply to this function");
                                return formatter;
                            } catch (IllegalArgumentException | UnsupportedOperationException e) {
                                throw createInvalidArgumentError("Invalid pattern '%s': %s", pattern, e.getMessage());
                            }
                        },
                        function)
                .create(call);
    }

    private static DateTimeFormatter parseMySqlPattern(String pattern) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder();
        for (int i = 0; i < pattern.length(); i++) {
            if (pattern.charAt(i) != '%') {
                builder.appendLiteral(pattern.charAt(i));
            } else if (++i < pattern.length()) {
                appendSpecifier(pattern.charAt(i), pattern.startsWith("%", i + 1), builder);
            }
        }
        return builder.toFormatter();
    }

    private static void appendSpecifier(char specifier, boolean precedesSpecifier, DateTimeFormatterBuilder builder) {
        switch (specifier) {
            case 'f' -> builder.appendFractionOfSecond(6, 9);
            case 'x' -> builder.appendWeekyear(4, 4);
            case 'Y' -> builder.appendYear(4, precedesSpecifier ? 4 : 9);
            case 'y' -> builder.appendTwoDigitYear(TWO_DIGIT_YEAR_PIVOT);
            case 'D', 'U', 'u', 'V', 'w', 'X' ->
                throw createInvalidArgumentError("%%%s not supported in date format string", specifier);
            default -> {
                String jodaPattern = JODA_PATTERNS_BY_SPECIFIER.get(specifier);
                if (jodaPattern == null) {
                    builder.appendLiteral(specifier);
                } else {
                    builder.appendPattern(jodaPattern);
                }
            }
        }
    }

    private static DateTimeZone toJodaZone(int zoneKey) {
        return TimeZones.isFixedOffset(zoneKey)
                ? DateTimeZone.forOffsetMillis(zoneKey * 60_000)
                : DateTimeZone.forID(TimeZones.getName(zoneKey));
    }

    private static void formatMoment(DateTimeFormatter formatter, Moment moment, Output out) {
        out.writeString(
                moment.zoneKey() == TimeZones.UTC_KEY
                        ? formatter.print(moment.getEpochMillis())
                        : formatter.withZone(toJodaZone(moment.zoneKey())).print(moment.getEpochMillis()));
    }

    private static Moment parseMoment(DateTimeFormatter formatter, int defaultZoneKey, Arguments in) {
        try {
            DateTime parsed = formatter
                    .withOffsetParsed()
                    .withChronology(ISOChronology.getInstance(toJodaZone(defaultZoneKey)))
                    .parseDateTime(in.getString(0));
            return Moment.ofEpochMillis(
                    parsed.getMillis(),
                    parsed.getZone().equals(DateTimeZone.UTC)
                            ? TimeZones.UTC_KEY
                            : TimeZones.getKey(parsed.getZone().getID()));
        } catch (IllegalArgumentException e) {
            throw createInvalidArgumentError("%s", e.getMessage());
        }
    }

    private static Moment parseIsoNanos(Arguments in) {
        try {
            TemporalAccessor parsed = java.time.format.DateTimeFormatter.ISO_DATE_TIME.parseBest(
                    in.getString(0), ZonedDateTime::from, LocalDateTime::from);
            ZonedDateTime time = parsed instanceof ZonedDateTime zoned
                    ? zoned
                    : LocalDateTime.from(parsed).atZone(TimeZones.getZoneId(in.getSessionZoneKey()));
            Instant instant = time.toInstant();
            return new Moment(
                    ChronoUnit.MICROS.between(Instant.EPOCH, instant.truncatedTo(ChronoUnit.MICROS)),
                    time.getNano() % 1000 * 1000,
                    TimeZones.getKey(time.getZone()));
        } catch (DateTimeException e) {
            throw createInvalidArgumentError("%s", e.getMessage());
        }
    }

    private static void formatIso(Arguments in, Output out) {
        TimestampType type = (TimestampType) in.getType(0);
        Moment moment = Moment.read(in, 0);
        byte[] buffer = new byte[ValueFormatter.MAX_LENGTH];
        int end = ValueFormatter.writeTimestamp(
                moment.getLocalMicros(), moment.picosOfMicro(), type.precision(), buffer, 0);
        String offset = type.withZone()
                ? ZoneOffset.ofTotalSeconds(moment.getOffsetSeconds()).getId()
                : "";
        out.writeString(new String(buffer, 0, end, US_ASCII).replace(' ', 'T') + offset);
    }
}
