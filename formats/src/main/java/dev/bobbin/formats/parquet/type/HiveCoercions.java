package dev.bobbin.formats.parquet.type;

import static com.google.common.base.Preconditions.checkArgument;

import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;

/** The lossy conversions with which Hive and Trino fit stored values to a table's types: timestamps are rounded, and text is truncated. Hive also has its own text for some types. */
public final class HiveCoercions {
    public static final TimestampType NANOSECONDS = new TimestampType(9, false);
    private static final TimestampType MICROSECONDS = new TimestampType(6, false);

    private static final DateTimeFormatter TIMESTAMP_FORMAT = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendLiteral(' ')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .toFormatter(Locale.ROOT);

    private HiveCoercions() {}

    /** Like {@link ValueConverter#create}, which decides all other pairs of types. */
    public static ValueConverter createConverter(SchemaElement element, Type target, WriterCalendar calendar) {
        Type source = PrimitiveTypes.getType(element);
        boolean isText = source instanceof VarcharType || source == SimpleType.VARBINARY;
        if (isTextType(target) && source == SimpleType.BOOLEAN) {
            return createFormatter(target, value -> formatBoolean(((Value.BooleanValue) value).value()));
        }
        if (isTextType(target) && source instanceof TimestampType) {
            ValueConverter decoder = ValueConverter.create(element, NANOSECONDS, calendar);
            ValueConverter formatter = createTimestampFormatter(target);
            return values -> formatter.convert(decoder.convert(values));
        }
        return switch (target) {
            case VarcharType varchar
            when isText && !varchar.isUnbounded() -> values -> truncateText((BytesVector) values, varchar.length());
            case CharType(int length) when isText -> values -> trimSpaces(truncateText((BytesVector) values, length));
            case TimestampType timestamp
            when source instanceof TimestampType stored && timestamp.getRepresentation() == Representation.LONG -> {
                boolean hasNanoseconds = stored.precision() > MICROSECONDS.precision()
                        || element.type == org.apache.parquet.format.Type.INT96;
                ValueConverter decoder =
                        ValueConverter.create(element, hasNanoseconds ? NANOSECONDS : MICROSECONDS, calendar);
                yield values -> roundTimestamps(decoder.convert(values), timestamp.precision());
            }
            default -> ValueConverter.create(element, target, calendar);
        };
    }

    public static boolean isTextType(Type type) {
        return type instanceof VarcharType || type instanceof CharType;
    }

    /** Converts values of the type {@link #NANOSECONDS} to the text type {@code target}. */
    public static ValueConverter createTimestampFormatter(Type target) {
        return createFormatter(target, value -> formatTimestamp((Value.Int128Value) value));
    }

    /** Converts ORC's {@code binary} to the text type {@code target}. In Parquet, such a column is text without an annotation. */
    public static ValueConverter createBinaryFormatter(Type target) {
        return createFormatter(
                target, value -> HexFormat.ofDelimiter(" ").formatHex(((Value.BytesValue) value).value()));
    }

    /** @param formatter returns ASCII text */
    private static ValueConverter createFormatter(Type target, Function<Value, String> formatter) {
        int maxLength = target instanceof CharType(int length) ? length : ((VarcharType) target).length();
        return values -> Vector.of(
                target,
                IntStream.range(0, values.size())
                        .mapToObj(row -> formatter.apply(values.getValue(row)))
                        .map(text -> text.substring(0, Math.min(text.length(), maxLength)))
                        .<Value>map(text -> Value.of(target instanceof CharType ? text.stripTrailing() : text))
                        .toList());
    }

    public static String formatBoolean(boolean value) {
        return value ? "TRUE" : "FALSE";
    }

    /** The fraction has no trailing zeros. */
    public static String formatTimestamp(Value.Int128Value timestamp) {
        return TIMESTAMP_FORMAT.format(LocalDateTime.ofEpochSecond(
                Math.floorDiv(timestamp.high(), 1_000_000),
                Math.floorMod(timestamp.high(), 1_000_000) * 1000 + (int) (timestamp.low() >>> 32) / 1000,
                ZoneOffset.UTC));
    }

    private static FlatVector roundTimestamps(FlatVector values, int precision) {
        checkArgument(precision == 3 || precision == 6, "precision is %s, but must be 3 or 6", precision);
        if (!(values instanceof Int128Vector wide)) {
            return precision == 6
                    ? values
                    : Conversions.mapLongs(values, micros -> Math.floorDiv(micros + 500, 1000) * 1000);
        }
        long[] micros = new long[wide.size()];
        for (int i = 0; i < micros.length; i++) {
            micros[i] = wide.getHigh(i) + (precision == 6 && wide.low()[i] >>> 32 >= 500_000 ? 1 : 0);
        }
        return roundTimestamps(new LongVector(micros.length, micros, null), precision);
    }

    public static BytesVector truncateText(BytesVector text, int maxCodePointCount) {
        int[] lengths = Arrays.copyOf(text.lengths(), text.size());
        for (int row = 0; row < lengths.length; row++) {
            for (int i = 0, codePointCount = 0; lengths[row] > maxCodePointCount && i < lengths[row]; i++) {
                if ((text.data()[text.starts()[row] + i] & 0xC0) != 0x80 && ++codePointCount > maxCodePointCount) {
                    lengths[row] = i;
                }
            }
        }
        return new BytesVector(text.size(), text.data(), text.starts(), lengths, text.nulls());
    }

    public static BytesVector trimSpaces(BytesVector text) {
        int[] lengths = Arrays.copyOf(text.lengths(), text.size());
        for (int row = 0; row < lengths.length; row++) {
            while (lengths[row] > 0 && text.data()[text.starts()[row] + lengths[row] - 1] == ' ') {
                lengths[row]--;
            }
        }
        return new BytesVector(text.size(), text.data(), text.starts(), lengths, text.nulls());
    }
}
