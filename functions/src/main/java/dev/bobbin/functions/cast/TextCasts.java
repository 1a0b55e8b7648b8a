package dev.bobbin.functions.cast;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.VARBINARY;
import static dev.bobbin.functions.kernel.Errors.createInvalidCastError;
import static dev.bobbin.functions.kernel.ValueLimits.getLength;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.functions.datetime.DateTimeParser;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.Utf8;
import dev.bobbin.functions.kernel.ValueLimits;
import io.airlift.slice.Slice;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The casts to and from VARCHAR and CHAR. */
public final class TextCasts {

    private static final byte[] TRUE_TEXT = "true".getBytes(UTF_8);
    private static final byte[] FALSE_TEXT = "false".getBytes(UTF_8);
    private static final ThreadLocal<DecimalFormat> REAL_FORMAT = ThreadLocal.withInitial(
            () -> new DecimalFormat("0.0#####E0", DecimalFormatSymbols.getInstance(Locale.ROOT)));

    private TextCasts() {}

    static @Nullable KernelFactory findCastToText(Type from, Type to) {
        long length = getLength(to);
        if (Types.isText(from)) {
            return getLength(from) <= length && (from instanceof CharType || to instanceof VarcharType)
                    ? KernelFactory.IDENTITY
                    : KernelFactory.of((in, out) -> writeTruncated(in.getSlice(0), out));
        }
        if (to instanceof CharType) {
            return null;
        }
        if (from == BOOLEAN && length >= FALSE_TEXT.length) {
            return KernelFactory.of((in, out) -> out.writeBytes(in.getBoolean(0) ? TRUE_TEXT : FALSE_TEXT));
        }
        if (from == BOOLEAN) {
            return KernelFactory.of((in, out) -> writeWhole(Boolean.toString(in.getBoolean(0)), out));
        }
        if (Types.isFloatingPoint(from)) {
            return KernelFactory.of((in, out) -> writeWhole(formatFloatingPoint(in.getDouble(0), from), out));
        }
        if (from == SimpleType.NUMBER) {
            return KernelFactory.of((in, out) -> writeWhole(Numbers.format(in.getBytes(0)), out));
        }
        if (from.getRepresentation() != Representation.LONG
                && from.getRepresentation() != Representation.INT128
                && !ValueFormatter.isFormattedBytes(from)) {
            return null;
        }
        return KernelFactory.bind(_ -> {
            byte[] buffer = new byte[ValueFormatter.MAX_LENGTH];
            return (in, out) -> {
                int end = ValueFormatter.write(from, in.getVector(0), in.getRow(), buffer, 0);
                int start = ValueFormatter.getCastOffset(from, buffer[0]);
                if (end - start > length) {
                    throw createInvalidCastError(new String(buffer, start, end - start, UTF_8), to);
                }
                out.writeBytes(buffer, start, end - start);
            };
        });
    }

    static @Nullable KernelFactory findCastFromText(Type from, Type to) {
        if (to == VARBINARY) {
            return from instanceof CharType
                    ? KernelFactory.of((in, out) -> out.writeSlice(Utf8.getPadded(in, 0)))
                    : KernelFactory.IDENTITY;
        }
        boolean onlyFromVarchar = to instanceof DecimalType || to instanceof TimeType || to == SimpleType.UUID;
        boolean parsable = onlyFromVarchar
                || Casts.isNumberOrBoolean(to)
                || to == SimpleType.NUMBER
                || to == DATE
                || to instanceof TimestampType;
        if (!parsable || (onlyFromVarchar && from instanceof CharType)) {
            return null;
        }
        return KernelFactory.of(TextCasts::parseArgument);
    }

    /** Returns a TRY_CAST that handles invalid text row by row, or null if the types are not text and a parsed scalar. */
    public static @Nullable KernelFactory findTryCast(Type from, Type to) {
        if (!Types.isText(from) || to == VARBINARY || findCastFromText(from, to) == null) {
            return null;
        }
        return KernelFactory.of((in, out) -> {
            if (CommonTextForms.isCertainlyInvalid(in.getSlice(0), to)) {
                out.writeNull();
                return;
            }
            try {
                parseArgument(in, out);
            } catch (BobbinException _) {
                out.writeNull();
            }
        });
    }

    private static void parseArgument(Arguments in, Output out) {
        if (CommonTextForms.tryWrite(in.getSlice(0), out)) {
            return;
        }
        if (CommonTextForms.isCertainlyInvalid(in.getSlice(0), out.getType())) {
            throw createInvalidCastError(in.getString(0), out.getType());
        }
        writeParsed(in.getString(0), in.getSessionZoneKey(), out);
    }

    /** Parses {@code text} as the type of {@code out}. */
    public static void writeParsed(String text, int sessionZoneKey, Output out) {
        try {
            checkArgument(text.length() <= ValueLimits.MAX_PARSED_LENGTH);
            switch (out.getType()) {
                case DecimalType _ -> NumericCasts.writeExact(new BigDecimal(text.trim()), out);
                case SimpleType.NUMBER -> out.writeNumber(Numbers.parse(text.trim()));
                case TimestampType type ->
                    writeParsedTime(DateTimeParser.parseTimestamp(text), type.withZone(), sessionZoneKey, out);
                case TimeType type -> {
                    DateTimeParser.Parsed parsed = DateTimeParser.parseTime(text);
                    checkArgument(type.withZone() || parsed.zoneKey() == null);
                    writeParsedTime(parsed, type.withZone(), sessionZoneKey, out);
                }
                case DATE -> out.writeLong(DateTimeParser.parseDate(text));
                case DOUBLE -> out.writeDouble(Double.parseDouble(text));
                case REAL -> out.writeDouble(Float.parseFloat(text));
                case BOOLEAN -> out.writeBoolean(parseBoolean(text));
                case SimpleType.UUID -> {
                    checkArgument(text.length() == 36
                            && text.charAt(8) == '-'
                            && text.charAt(13) == '-'
                            && text.charAt(18) == '-'
                            && text.charAt(23) == '-');
                    out.writeBytes(ByteBuffer.allocate(16)
                            .putInt(HexFormat.fromHexDigits(text, 0, 8))
                            .putInt(HexFormat.fromHexDigits(text, 9, 13) << 16 | HexFormat.fromHexDigits(text, 14, 18))
                            .putLong(HexFormat.fromHexDigitsToLong(text, 19, 23) << 48
                                    | HexFormat.fromHexDigitsToLong(text, 24, 36))
                            .array());
                }
                default -> {
                    long value = Long.parseLong(text.trim());
                    checkArgument(Integers.getMagnitudeBitCount(value) < Types.getBitCount(out.getType()));
                    out.writeLong(value);
                }
            }
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException | BobbinException _) {
            throw createInvalidCastError(text, out.getType());
        }
    }

    private static void writeParsedTime(
            DateTimeParser.Parsed parsed, boolean withZone, int sessionZoneKey, Output out) {
        parsed.toMoment(withZone ? sessionZoneKey : TimeZones.UTC_KEY).write(out);
    }

    private static boolean parseBoolean(String text) {
        return switch (Ascii.toLowerCase(text)) {
            case "true", "t", "1" -> true;
            case "false", "f", "0" -> false;
            default -> throw createInvalidCastError(text, BOOLEAN);
        };
    }

    /** Returns scientific notation such as {@code 1.5E2}: the shortest that identifies a double, or 7 digits of a real. */
    public static String formatFloatingPoint(double value, Type type) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        String sign = Math.copySign(1, value) < 0 ? "-" : "";
        if (value == 0) {
            return sign + "0E0";
        }
        if (type == REAL) {
            return REAL_FORMAT.get().format(Double.parseDouble(Float.toString((float) value)));
        }
        BigDecimal decimal = BigDecimal.valueOf(Math.abs(value)).stripTrailingZeros();
        String digits = decimal.unscaledValue().toString();
        return sign + digits.charAt(0) + "." + (digits.length() > 1 ? digits.substring(1) : "0") + "E"
                + (digits.length() - 1 - decimal.scale());
    }

    /** Writes the code points of {@code text} that fit the text type of {@code out}. */
    static void writeTruncated(Slice text, Output out) {
        Slice truncated = text.slice(0, Utf8.skipCodePoints(text, 0, getLength(out.getType())));
        out.writeSlice(out.getType() instanceof CharType ? Utf8.trimTrailingSpaces(truncated) : truncated);
    }

    private static void writeWhole(String asciiText, Output out) {
        if (asciiText.length() > getLength(out.getType())) {
            throw createInvalidCastError(asciiText, out.getType());
        }
        out.writeString(asciiText);
    }
}
