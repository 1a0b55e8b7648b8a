package dev.bobbin.connectors.hive.serde;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.type.HiveCoercions;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Converts the values of a text partition whose columns have older types than the table's, as Hive and Trino do. */
public final class OlderTypes {
    private static final Set<String> FALSE_TEXTS = Set.of("false", "off", "no", "0", "");

    private OlderTypes() {}

    public static boolean canConvert(Type stored, Type target) {
        return switch (stored) {
            case ArrayType array ->
                target instanceof ArrayType(Type elementType) && canConvert(array.elementType(), elementType);
            case MapType map ->
                target instanceof MapType(Type keyType, Type valueType)
                        && canConvert(map.keyType(), keyType)
                        && canConvert(map.valueType(), valueType);
            case RowType row ->
                target instanceof RowType other
                        && Streams.zip(
                                        row.getFieldTypes().stream(),
                                        other.getFieldTypes().stream(),
                                        OlderTypes::canConvert)
                                .allMatch(Boolean::booleanValue);
            case VarcharType _, CharType _ ->
                !(target instanceof ArrayType
                        || target instanceof MapType
                        || target instanceof RowType
                        || target == SimpleType.VARBINARY);
            case SimpleType.VARBINARY -> target == SimpleType.VARBINARY;
            default -> target instanceof VarcharType || TypeCoercion.canCoerce(stored, target);
        };
    }

    /** Returns a decoder that parses the columns as {@code storedTypes}, and converts them to {@code types}. */
    static LineDecoder createDecoder(
            List<Type> storedTypes, List<Type> types, Function<List<Type>, LineDecoder> decoderFactory) {
        List<Type> parsedTypes = IntStream.range(0, storedTypes.size())
                .mapToObj(
                        index -> index < types.size() && storedTypes.get(index).equals(types.get(index))
                                ? types.get(index)
                                : widenTimestamps(storedTypes.get(index)))
                .toList();
        LineDecoder decoder = decoderFactory.apply(parsedTypes);
        return parsedTypes.equals(types)
                ? decoder
                : line -> {
                    IntFunction<Value> values = decoder.decodeLine(line);
                    return index -> convertValue(values.apply(index), parsedTypes.get(index), types.get(index));
                };
    }

    /** The session's precision applies only after the conversion. */
    private static Type widenTimestamps(Type type) {
        return switch (type) {
            case TimestampType _ -> HiveCoercions.NANOSECONDS;
            case ArrayType(Type elementType) -> new ArrayType(widenTimestamps(elementType));
            case MapType(Type keyType, Type valueType) ->
                new MapType(widenTimestamps(keyType), widenTimestamps(valueType));
            case RowType row ->
                RowType.of(row.getFieldTypes().stream()
                        .map(OlderTypes::widenTimestamps)
                        .toList());
            default -> type;
        };
    }

    private static Value convertValue(Value value, Type stored, Type target) {
        if (Value.isNull(value) || stored.equals(target)) {
            return value;
        }
        return switch (value) {
            case Value.ArrayValue(List<Value> elements) ->
                new Value.ArrayValue(elements.stream()
                        .map(element -> convertValue(
                                element, ((ArrayType) stored).elementType(), ((ArrayType) target).elementType()))
                        .toList());
            case Value.MapValue map -> convertMap(map, (MapType) stored, (MapType) target);
            case Value.RowValue(List<Value> fields) -> {
                List<Type> storedTypes = ((RowType) stored).getFieldTypes();
                List<Type> types = ((RowType) target).getFieldTypes();
                yield new Value.RowValue(IntStream.range(0, types.size())
                        .mapToObj(index -> index < fields.size()
                                ? convertValue(fields.get(index), storedTypes.get(index), types.get(index))
                                : Value.NULL)
                        .toList());
            }
            case Value.DoubleValue _ when target == SimpleType.DOUBLE -> value;
            case Value.BytesValue text
            when target == SimpleType.BOOLEAN ->
                Value.of(!FALSE_TEXTS.contains(text.toString().toLowerCase(Locale.ROOT)));
            default -> HiveValues.parseValue(target, formatValue(value, stored)).orElse(Value.NULL);
        };
    }

    /** An entry whose new key is NULL or repeated is ignored. */
    private static Value convertMap(Value.MapValue map, MapType stored, MapType target) {
        Map<Value, Value> entries = new LinkedHashMap<>();
        Streams.forEachPair(
                map.keys().stream(),
                map.values().stream(),
                (key, value) -> entries.putIfAbsent(
                        convertValue(key, stored.keyType(), target.keyType()),
                        convertValue(value, stored.valueType(), target.valueType())));
        entries.remove(Value.NULL);
        return new Value.MapValue(List.copyOf(entries.keySet()), List.copyOf(entries.values()));
    }

    private static String formatValue(Value value, Type type) {
        return switch (value) {
            case Value.BooleanValue(boolean flag) -> HiveCoercions.formatBoolean(flag);
            case Value.LongValue(long day)
            when type == SimpleType.DATE -> LocalDate.ofEpochDay(day).toString();
            case Value.LongValue(long number) ->
                BigDecimal.valueOf(number, type instanceof DecimalType decimal ? decimal.scale() : 0)
                        .toPlainString();
            case Value.Int128Value number
            when type instanceof DecimalType decimal ->
                new BigDecimal(number.toBigInteger(), decimal.scale()).toPlainString();
            case Value.Int128Value timestamp -> HiveCoercions.formatTimestamp(timestamp);
            case Value.DoubleValue(double number) ->
                type == SimpleType.REAL ? Float.toString((float) number) : Double.toString(number);
            default -> value.toString();
        };
    }
}
