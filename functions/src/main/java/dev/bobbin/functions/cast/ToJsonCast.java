package dev.bobbin.functions.cast;

import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.JSON;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.UNKNOWN;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.functions.json.JsonWriter;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.KernelFactory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The cast of other types to JSON. */
public final class ToJsonCast {
    private interface ValueWriter {
        void write(Elements values, int index, JsonGenerator generator);

        default void writeNullable(Elements values, int index, JsonGenerator generator) {
            if (values.isNull(index)) {
                generator.writeNull();
            } else {
                write(values, index, generator);
            }
        }
    }

    private ToJsonCast() {}

    public static @Nullable KernelFactory findCast(Type from) {
        return isSupported(from)
                ? KernelFactory.bind(_ -> {
                    JsonWriter writer = new JsonWriter();
                    ValueWriter valueWriter = createWriter(from);
                    return (in, out) ->
                            writer.write(generator -> valueWriter.write(in.getSingleton(0), 0, generator), out);
                })
                : null;
    }

    static boolean isKeyType(Type type) {
        return type == UNKNOWN || type == BOOLEAN || Types.isNumeric(type) || type instanceof VarcharType;
    }

    private static boolean isSupported(Type type) {
        return switch (type) {
            case ArrayType array -> isSupported(array.elementType());
            case MapType map -> isKeyType(map.keyType()) && isSupported(map.valueType());
            case RowType row -> row.getFieldTypes().stream().allMatch(ToJsonCast::isSupported);
            case TimestampType timestamp -> !timestamp.withZone();
            default -> isKeyType(type) || type == SimpleType.NUMBER || type == JSON || type == DATE;
        };
    }

    private static ValueWriter createWriter(Type type) {
        return switch (type) {
            case ArrayType array -> createArrayWriter(createWriter(array.elementType()));
            case MapType map -> createMapWriter(createWriter(map.valueType()));
            case RowType row -> createRowWriter(row);
            case VarcharType _ -> (values, index, generator) -> generator.writeString(values.getString(index));
            case TimestampType _ -> ToJsonCast::writeFormatted;
            case DATE -> ToJsonCast::writeFormatted;
            case DecimalType decimal ->
                (values, index, generator) -> generator.writeNumber(
                        Decimals.read(values.vector().getBase(), values.getBaseRow(index), decimal.scale()));
            case SimpleType.NUMBER -> ToJsonCast::writeNumber;
            case DOUBLE -> (values, index, generator) -> generator.writeNumber(values.getDouble(index));
            case REAL -> (values, index, generator) -> generator.writeNumber((float) values.getDouble(index));
            case Type _
            when Types.isIntegral(type) -> (values, index, generator) -> generator.writeNumber(values.getLong(index));
            default -> (values, index, generator) -> generator.writeRawValue(formatScalar(values, index));
        };
    }

    private static ValueWriter createArrayWriter(ValueWriter elementWriter) {
        return (values, index, generator) -> {
            Elements elements = values.getArray(index);
            generator.writeStartArray();
            for (int i = 0; i < elements.size(); i++) {
                elementWriter.writeNullable(elements, i, generator);
            }
            generator.writeEndArray();
        };
    }

    private static ValueWriter createMapWriter(ValueWriter valueWriter) {
        return (values, index, generator) -> {
            Elements keys = values.getMapKeys(index);
            String[] names = new String[keys.size()];
            Arrays.setAll(
                    names,
                    entry -> keys.type() instanceof VarcharType ? keys.getString(entry) : formatScalar(keys, entry));
            generator.writeStartObject();
            for (int entry : keys.sortIndexes((i, j) -> names[i].compareTo(names[j]))) {
                valueWriter.writeNullable(values.getMapValues(index), entry, generator.writeName(names[entry]));
            }
            generator.writeEndObject();
        };
    }

    private static ValueWriter createRowWriter(RowType type) {
        List<ValueWriter> fieldWriters =
                type.getFieldTypes().stream().map(ToJsonCast::createWriter).toList();
        return (values, index, generator) -> {
            generator.writeStartObject();
            for (int field = 0; field < fieldWriters.size(); field++) {
                generator.writeName(
                        Objects.requireNonNullElse(type.fields().get(field).name(), ""));
                fieldWriters.get(field).writeNullable(values.getField(index, field), 0, generator);
            }
            generator.writeEndObject();
        };
    }

    private static void writeNumber(Elements values, int index, JsonGenerator generator) {
        byte[] bytes = values.getSlice(index).getBytes();
        if (Numbers.decode(bytes) instanceof BigDecimal finite) {
            generator.writeNumber(finite.toString());
        } else {
            generator.writeString(Numbers.format(bytes));
        }
    }

    private static void writeFormatted(Elements values, int index, JsonGenerator generator) {
        generator.writeString(formatScalar(values, index));
    }

    private static String formatScalar(Elements values, int index) {
        return switch (values.vector().getValue(values.start() + index)) {
            case Value.BooleanValue(boolean truth) -> Boolean.toString(truth);
            case Value.DoubleValue(double number) ->
                values.type() == REAL ? Float.toString((float) number) : Double.toString(number);
            case Value.BytesValue text -> text.toString();
            case Value value -> {
                String text = ValueFormatter.format(values.type(), value);
                yield text.substring(ValueFormatter.getCastOffset(values.type(), text.charAt(0)));
            }
        };
    }
}
