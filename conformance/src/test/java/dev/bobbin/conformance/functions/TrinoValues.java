package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.TimeUnits.PICOS_PER_DAY;
import static dev.bobbin.core.type.TimeUnits.PICOS_PER_MICRO;
import static dev.bobbin.core.type.TimeUnits.PICOS_PER_MINUTE;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import dev.bobbin.conformance.TrinoOracle;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.datetime.IntervalParser;
import io.airlift.slice.Slices;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.Int128;
import io.trino.spi.type.LongTimeWithTimeZone;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.SqlDate;
import io.trino.spi.type.SqlDecimal;
import io.trino.spi.type.SqlTime;
import io.trino.spi.type.SqlTimeWithTimeZone;
import io.trino.spi.type.SqlTimestamp;
import io.trino.spi.type.SqlTimestampWithTimeZone;
import io.trino.spi.type.SqlVarbinary;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TypeUtils;
import io.trino.type.SqlIntervalDayTime;
import io.trino.type.SqlIntervalYearMonth;
import io.trino.type.VarcharOperators;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Converts types and values between Bobbin and Trino. */
final class TrinoValues {
    private TrinoValues() {}

    static io.trino.spi.type.Type toTrinoType(Type type) {
        return parseTrinoType(TypeNames.getQuotedName(type));
    }

    static io.trino.spi.type.Type parseTrinoType(String name) {
        return TrinoOracle.getServer().getPlannerContext().getTypeManager().fromSqlType(name);
    }

    static Type fromTrinoType(io.trino.spi.type.Type type) {
        return switch (type) {
            case io.trino.spi.type.ArrayType array -> new ArrayType(fromTrinoType(array.getElementType()));
            case io.trino.spi.type.MapType map ->
                new MapType(fromTrinoType(map.getKeyType()), fromTrinoType(map.getValueType()));
            case io.trino.spi.type.RowType row ->
                new RowType(row.getFields().stream()
                        .map(field -> new RowType.Field(field.getName().orElse(null), fromTrinoType(field.getType())))
                        .toList());
            default -> {
                String name = type.getDisplayName();
                List<Integer> parameters = Pattern.compile("\\d+")
                        .matcher(name)
                        .results()
                        .map(match -> Integer.valueOf(match.group()))
                        .toList();
                yield TypeNames.getType(name.replaceAll("\\(.*\\)", ""), parameters);
            }
        };
    }

    /** Returns a value in the form that Trino's functions take. */
    static Object toNative(Type type, io.trino.spi.type.Type trinoType, Value value) {
        return switch (value) {
            case Value.NullValue _ -> null;
            case Value.BooleanValue(boolean truth) -> truth;
            case Value.LongValue(long number) -> number;
            case Value.DoubleValue(double number) ->
                type == REAL ? (Object) (long) Float.floatToIntBits((float) number) : (Object) number;
            case Value.BytesValue(byte[] bytes)
            when type == SimpleType.NUMBER -> VarcharOperators.castToNumber(Slices.utf8Slice(Numbers.format(bytes)));
            case Value.BytesValue(byte[] bytes) -> Slices.wrappedBuffer(bytes.clone());
            case Value.Int128Value(long high, long low) -> toNativeInt128(type, high, low);
            default -> {
                BlockBuilder builder = trinoType.createBlockBuilder(null, 1);
                write(type, trinoType, value, builder);
                yield TypeUtils.readNativeValue(trinoType, builder.build(), 0);
            }
        };
    }

    static Value fromNative(Type type, io.trino.spi.type.Type trinoType, Object value) {
        return fromObject(type, trinoType.getObjectValue(TypeUtils.writeNativeValue(trinoType, value), 0));
    }

    private static List<Value> fromObjects(List<Type> types, List<?> objects) {
        return IntStream.range(0, types.size())
                .mapToObj(i -> fromObject(types.get(i), objects.get(i)))
                .toList();
    }

    private static Object toNativeInt128(Type type, long high, long low) {
        int zoneKey = (int) low;
        if (type instanceof TimeType time) {
            long picos = Math.floorMod(high + zoneKey * PICOS_PER_MINUTE, PICOS_PER_DAY);
            return time.precision() <= 9
                    ? (Object) DateTimeEncoding.packTimeWithTimeZone(picos / 1000, zoneKey)
                    : new LongTimeWithTimeZone(picos, zoneKey);
        }
        if (!(type instanceof TimestampType timestamp)) {
            return Int128.valueOf(high, low);
        }
        int picosOfMicro = (int) (low >>> 32);
        if (!timestamp.withZone()) {
            return new LongTimestamp(high, picosOfMicro);
        }
        TimeZoneKey zone = TimeZoneKey.getTimeZoneKey(TimeZones.getName(zoneKey));
        long millis = Math.floorDiv(high, 1000);
        return timestamp.precision() <= 3
                ? (Object) DateTimeEncoding.packDateTimeWithZone(millis, zone)
                : LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                        millis, Math.floorMod(high, 1000) * 1_000_000 + picosOfMicro, zone);
    }

    private static void write(Type type, io.trino.spi.type.Type trinoType, Value value, BlockBuilder builder) {
        List<io.trino.spi.type.Type> components = trinoType.getTypeParameters();
        switch (value) {
            case Value.ArrayValue(List<Value> elements) ->
                ((ArrayBlockBuilder) builder)
                        .buildEntry(target -> elements.forEach(element ->
                                write(((ArrayType) type).elementType(), components.getFirst(), element, target)));
            case Value.MapValue map ->
                ((MapBlockBuilder) builder).buildEntry((keys, values) -> {
                    map.keys().forEach(key -> write(((MapType) type).keyType(), components.getFirst(), key, keys));
                    map.values()
                            .forEach(entry -> write(((MapType) type).valueType(), components.getLast(), entry, values));
                });
            case Value.RowValue(List<Value> fields) ->
                ((RowBlockBuilder) builder).buildEntry(targets -> {
                    for (int i = 0; i < fields.size(); i++) {
                        write(
                                ((RowType) type).getFieldTypes().get(i),
                                components.get(i),
                                fields.get(i),
                                targets.get(i));
                    }
                });
            default -> TypeUtils.writeNativeValue(trinoType, builder, toNative(type, trinoType, value));
        }
    }

    private static Value fromObject(Type type, Object object) {
        return switch (object) {
            case null -> Value.NULL;
            case Boolean truth -> Value.of(truth);
            case Number number ->
                Types.isFloatingPoint(type) ? Value.of(number.doubleValue()) : Value.of(number.longValue());
            case SqlDecimal decimal ->
                ((DecimalType) type).isShort()
                        ? Value.of(decimal.getUnscaledValue().longValue())
                        : Value.of(decimal.getUnscaledValue());
            case SqlVarbinary binary -> new Value.BytesValue(binary.getBytes());
            case SqlDate date -> Value.of(date.getDays());
            case SqlTime time -> Value.of(time.getPicos());
            case SqlIntervalDayTime interval -> Value.of(IntervalParser.parse(interval.toString(), "day", "second"));
            case SqlIntervalYearMonth interval -> Value.of(IntervalParser.parse(interval.toString(), "year", "month"));
            case SqlTimeWithTimeZone time ->
                new Value.Int128Value(
                        Math.floorMod(time.getPicos() - time.getOffsetMinutes() * PICOS_PER_MINUTE, PICOS_PER_DAY),
                        Integer.toUnsignedLong(time.getOffsetMinutes()));
            case SqlTimestamp timestamp ->
                type.getRepresentation() == Representation.LONG
                        ? Value.of(timestamp.getEpochMicros())
                        : new Value.Int128Value(timestamp.getEpochMicros(), (long) timestamp.getPicosOfMicros() << 32);
            case SqlTimestampWithTimeZone timestamp ->
                new Value.Int128Value(
                        LongMath.saturatedMultiply(timestamp.getEpochMillis(), 1000)
                                + timestamp.getPicosOfMilli() / PICOS_PER_MICRO,
                        (timestamp.getPicosOfMilli() % PICOS_PER_MICRO) << 32
                                | Integer.toUnsignedLong(TimeZones.getKey(
                                        timestamp.getTimeZoneKey().getId())));
            case List<?> list
            when type instanceof RowType row -> new Value.RowValue(fromObjects(row.getFieldTypes(), list));
            case List<?> list -> new Value.ArrayValue(fromObjects(((ArrayType) type).elementType(), list));
            case Map<?, ?> map ->
                new Value.MapValue(
                        fromObjects(((MapType) type).keyType(), map.keySet()),
                        fromObjects(((MapType) type).valueType(), map.values()));
            default -> fromText(type, object.toString());
        };
    }

    private static List<Value> fromObjects(Type type, Collection<?> objects) {
        return objects.stream().map(object -> fromObject(type, object)).toList();
    }

    private static Value fromText(Type type, String text) {
        if (type == SimpleType.NUMBER) {
            return new Value.BytesValue(Numbers.encode(Numbers.parse(text)));
        }
        if (type == SimpleType.UUID) {
            return new Value.BytesValue(HexFormat.of().parseHex(text.replace("-", "")));
        }
        return Value.of(type instanceof CharType ? CharMatcher.is(' ').trimTrailingFrom(text) : text);
    }
}
