package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.VARBINARY;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Compares Bobbin's answers with Trino's. Floating-point values may differ in their last bits, and maps in their order. */
final class ValueComparison {
    private static final double DOUBLE_TOLERANCE = 1e-11;
    private static final double REAL_TOLERANCE = 1e-6;

    private ValueComparison() {}

    static String format(Type type, Value value) {
        return switch (value) {
            case Value.NullValue _ -> "NULL";
            case Value.BooleanValue(boolean truth) -> String.valueOf(truth);
            case Value.DoubleValue(double number) -> String.valueOf(number);
            case Value.BytesValue bytes when type == SimpleType.NUMBER -> Numbers.format(bytes.value());
            case Value.BytesValue bytes ->
                type == VARBINARY || type == SimpleType.UUID
                        ? "x'" + HexFormat.of().formatHex(bytes.value()) + "'"
                        : "'" + bytes + "'";
            case Value.ArrayValue(List<Value> elements) ->
                elements.stream()
                        .map(element -> format(((ArrayType) type).elementType(), element))
                        .toList()
                        .toString();
            case Value.MapValue map ->
                IntStream.range(0, map.keys().size())
                        .mapToObj(i ->
                                format(((MapType) type).keyType(), map.keys().get(i)) + "="
                                        + format(
                                                ((MapType) type).valueType(),
                                                map.values().get(i)))
                        .collect(joining(", ", "{", "}"));
            case Value.RowValue(List<Value> fields) ->
                IntStream.range(0, fields.size())
                        .mapToObj(i -> format(((RowType) type).getFieldTypes().get(i), fields.get(i)))
                        .collect(joining(", ", "(", ")"));
            case Value.LongValue _, Value.Int128Value _ -> ValueFormatter.format(type, value);
        };
    }

    static boolean areSame(Type type, Value expected, Value actual) {
        return switch (expected) {
            case Value.DoubleValue(double number)
            when actual instanceof Value.DoubleValue(double other) ->
                expected.equals(actual)
                        || (Double.isFinite(number)
                                && Math.abs(number - other)
                                        <= (type == REAL ? REAL_TOLERANCE : DOUBLE_TOLERANCE) * Math.abs(number));
            case Value.ArrayValue(List<Value> elements)
            when actual instanceof Value.ArrayValue(List<Value> others) ->
                areAllSame(_ -> ((ArrayType) type).elementType(), elements, others);
            case Value.RowValue(List<Value> fields)
            when actual instanceof Value.RowValue(List<Value> others) ->
                areAllSame(((RowType) type).getFieldTypes()::get, fields, others);
            case Value.MapValue map
            when actual instanceof Value.MapValue other ->
                areSameInAnyOrder(
                        RowType.of(List.of(((MapType) type).keyType(), ((MapType) type).valueType())),
                        getEntries(map),
                        getEntries(other));
            default -> expected.equals(actual);
        };
    }

    static boolean areSameInAnyOrder(Type type, List<Value> expected, List<Value> actual) {
        List<Value> remaining = new ArrayList<>(actual);
        for (Value value : expected) {
            int index = remaining.indexOf(value);
            index = index >= 0 ? index : Iterables.indexOf(remaining, other -> areSame(type, value, other));
            if (index < 0) {
                return false;
            }
            remaining.remove(index);
        }
        return remaining.isEmpty();
    }

    private static boolean areAllSame(IntFunction<Type> types, List<Value> expected, List<Value> actual) {
        return expected.size() == actual.size()
                && IntStream.range(0, expected.size())
                        .allMatch(i -> areSame(types.apply(i), expected.get(i), actual.get(i)));
    }

    private static List<Value> getEntries(Value.MapValue map) {
        return IntStream.range(0, map.keys().size())
                .<Value>mapToObj(i -> new Value.RowValue(
                        List.of(map.keys().get(i), map.values().get(i))))
                .toList();
    }
}
