package dev.bobbin.coordinator.client;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.FunctionType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.TypeCapabilities;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Encodes result columns with the type signatures from which clients choose their decoders. */
final class ResultColumnEncoder {
    private final boolean parametricDatetime;

    private ResultColumnEncoder(boolean parametricDatetime) {
        this.parametricDatetime = parametricDatetime;
    }

    static ArrayNode encodeColumns(List<Column> columns, TypeCapabilities capabilities) {
        ResultColumnEncoder encoder = new ResultColumnEncoder(capabilities.parametricDatetime());
        ArrayNode encoded = Json.MAPPER.createArrayNode();
        for (Column column : columns) {
            Type type = capabilities.number() ? column.type() : replaceNumbers(column.type());
            encoded.addObject()
                    .put("name", column.name())
                    .put("type", encoder.formatType(type))
                    .set("typeSignature", encoder.encodeSignature(type));
        }
        return encoded;
    }

    /** The values are strings in both types, so saved pages serve every client. */
    private static Type replaceNumbers(Type type) {
        return switch (type) {
            case SimpleType.NUMBER -> VarcharType.VARCHAR;
            case ArrayType array -> new ArrayType(replaceNumbers(array.elementType()));
            case MapType map -> new MapType(replaceNumbers(map.keyType()), replaceNumbers(map.valueType()));
            case RowType row ->
                new RowType(row.fields().stream()
                        .map(field -> new RowType.Field(field.name(), replaceNumbers(field.type())))
                        .toList());
            default -> type;
        };
    }

    private String formatType(Type type) {
        return parametricDatetime ? type.toString() : type.toString().replaceAll("\\b(time|timestamp)\\(\\d+\\)", "$1");
    }

    private ObjectNode encodeSignature(Type type) {
        return switch (type) {
            case SimpleType.QDIGEST_BIGINT -> createSignature("qdigest", List.of(encodeType(SimpleType.BIGINT)));
            case SimpleType.QDIGEST_DOUBLE -> createSignature("qdigest", List.of(encodeType(SimpleType.DOUBLE)));
            case SimpleType.QDIGEST_REAL -> createSignature("qdigest", List.of(encodeType(SimpleType.REAL)));
            case SimpleType simple -> createSignature(simple.toString(), List.of());
            case DecimalType decimal ->
                createSignature("decimal", List.of(encodeLong(decimal.precision()), encodeLong(decimal.scale())));
            case VarcharType varchar -> createSignature("varchar", List.of(encodeLong(varchar.length())));
            case CharType character -> createSignature("char", List.of(encodeLong(character.length())));
            case TimeType time -> encodeDatetime("time", time.precision(), time.withZone());
            case TimestampType timestamp -> encodeDatetime("timestamp", timestamp.precision(), timestamp.withZone());
            case ArrayType array -> createSignature("array", List.of(encodeType(array.elementType())));
            case MapType map -> createSignature("map", List.of(encodeType(map.keyType()), encodeType(map.valueType())));
            case RowType row ->
                createSignature(
                        "row", row.fields().stream().map(this::encodeField).toList());
            case FunctionType _ -> throw new IllegalArgumentException("A result column cannot have type " + type);
        };
    }

    private ObjectNode encodeDatetime(String name, int precision, boolean withZone) {
        return createSignature(
                withZone ? name + " with time zone" : name,
                parametricDatetime ? List.of(encodeLong(precision)) : List.of());
    }

    private ObjectNode encodeType(Type type) {
        return createArgument("TYPE").set("value", encodeSignature(type));
    }

    private ObjectNode encodeField(RowType.Field field) {
        ObjectNode argument = createArgument("NAMED_TYPE");
        ObjectNode value = argument.putObject("value");
        if (field.name() != null) {
            value.putObject("fieldName").put("name", field.name());
        }
        value.set("typeSignature", encodeSignature(field.type()));
        return argument;
    }

    private static ObjectNode encodeLong(long value) {
        return createArgument("LONG").put("value", value);
    }

    private static ObjectNode createArgument(String kind) {
        return Json.MAPPER.createObjectNode().put("kind", kind);
    }

    private static ObjectNode createSignature(String rawType, List<ObjectNode> arguments) {
        ObjectNode signature = Json.MAPPER.createObjectNode().put("rawType", rawType);
        signature.putArray("arguments").addAll(arguments);
        return signature;
    }
}
