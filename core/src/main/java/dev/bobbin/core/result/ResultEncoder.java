package dev.bobbin.core.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.BingTile;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.core.vector.Vector;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Encodes rows as the pages of the Trino client protocol. Page boundaries depend on the rows alone. */
public final class ResultEncoder {
    /** A page ends with the first row that takes it past this size. */
    public static final int TARGET_PAGE_BYTES = 1_000_000;

    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .rootValueSeparator("")
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    /** A JSON array of {@code rowCount} rows, of which there is at least one. */
    public record Page(byte[] json, int rowCount) {}

    private final List<Type> types;
    private final Consumer<Page> pageConsumer;
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final JsonGenerator generator = JSON.createGenerator(ObjectWriteContext.empty(), output);
    private final byte[] text = new byte[ValueFormatter.MAX_LENGTH];
    private int pageRowCount;

    public ResultEncoder(List<Type> types, Consumer<Page> pageConsumer) {
        this.types = types;
        this.pageConsumer = pageConsumer;
    }

    public static List<Page> encodeRows(List<Type> types, List<List<Value>> rows) {
        BatchBuilder builder = new BatchBuilder(types, rows.size());
        rows.forEach(builder::appendValues);
        List<Page> pages = new ArrayList<>();
        ResultEncoder encoder = new ResultEncoder(types, pages::add);
        encoder.add(builder.build());
        encoder.finish();
        return pages;
    }

    public void add(Batch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            if (pageRowCount++ == 0) {
                generator.writeStartArray();
            }
            generator.writeStartArray();
            for (int column = 0; column < types.size(); column++) {
                writeValue(types.get(column), batch.getColumn(column), row);
            }
            generator.writeEndArray();
            if (output.size() + generator.streamWriteOutputBuffered() >= TARGET_PAGE_BYTES) {
                finishPage();
            }
        }
    }

    /** Emits the last page, if it has rows. */
    public void finish() {
        if (pageRowCount > 0) {
            finishPage();
        }
        generator.close();
    }

    private void finishPage() {
        generator.writeEndArray();
        generator.flush();
        pageConsumer.accept(new Page(output.toByteArray(), pageRowCount));
        output.reset();
        pageRowCount = 0;
    }

    private void writeValue(Type type, Vector vector, int row) {
        if (vector.isNull(row)) {
            generator.writeNull();
            return;
        }
        int index = vector.getBaseRow(row);
        FlatVector base = vector.getBase();
        switch (base) {
            case LongVector longs when Types.isIntegral(type) -> generator.writeNumber(longs.values()[index]);
            case LongVector longs
            when type == SimpleType.BING_TILE -> writeTile(BingTile.decode(longs.values()[index]));
            case BytesVector bytes when !ValueFormatter.isFormattedBytes(type) -> writeBytes(type, bytes, index);
            case DoubleVector doubles
            when type == SimpleType.REAL -> generator.writeNumber((float) doubles.values()[index]);
            case DoubleVector doubles -> generator.writeNumber(doubles.values()[index]);
            case BooleanVector booleans -> generator.writeBoolean(booleans.values()[index]);
            case ArrayVector arrays -> {
                generator.writeStartArray();
                for (int i = 0; i < arrays.lengths()[index]; i++) {
                    writeValue(((ArrayType) type).elementType(), arrays.elements(), arrays.starts()[index] + i);
                }
                generator.writeEndArray();
            }
            case MapVector maps -> writeMap((MapType) type, maps, index);
            case RowVector rows -> {
                generator.writeStartArray();
                for (int field = 0; field < rows.fields().size(); field++) {
                    writeValue(
                            ((RowType) type).fields().get(field).type(),
                            rows.fields().get(field),
                            index);
                }
                generator.writeEndArray();
            }
            default -> generator.writeRawUTF8String(text, 0, ValueFormatter.write(type, base, index, text, 0));
        }
    }

    private void writeTile(BingTile tile) {
        generator.writeStartObject();
        generator.writeNumberProperty("x", tile.x());
        generator.writeNumberProperty("y", tile.y());
        generator.writeNumberProperty("zoom", tile.zoom());
        generator.writeEndObject();
    }

    private static String formatGeometry(byte[] value) {
        try {
            Geometry geometry = new WKBReader().read(value);
            return BoundedText.formatWkt(geometry, 2);
        } catch (ParseException e) {
            throw new IllegalArgumentException("A Geometry of " + value.length + " bytes is not WKB", e);
        }
    }

    private void writeBytes(Type type, BytesVector bytes, int row) {
        int start = bytes.starts()[row];
        int length = bytes.lengths()[row];
        if (type == SimpleType.VARBINARY
                || type == SimpleType.NUMBER
                || Types.isSketch(type)
                || Types.isGeometric(type)
                || type instanceof CharType
                || !Utf8.isWellFormed(bytes.data(), start, length)) {
            generator.writeString(formatBytes(type, bytes, row));
        } else {
            generator.writeUTF8String(bytes.data(), start, length);
        }
    }

    private static String formatBytes(Type type, BytesVector bytes, int row) {
        if (type == SimpleType.VARBINARY || Types.isSketch(type)) {
            return Base64.getEncoder().encodeToString(bytes.getBytes(row));
        }
        if (Types.isGeometric(type)) {
            return formatGeometry(bytes.getBytes(row));
        }
        if (type == SimpleType.NUMBER) {
            return Numbers.format(bytes.getBytes(row));
        }
        String value = bytes.getString(row);
        return type instanceof CharType(int length)
                ? value + " ".repeat(Math.max(0, length - value.codePointCount(0, value.length())))
                : value;
    }

    private void writeMap(MapType type, MapVector maps, int row) {
        generator.writeStartObject();
        for (int i = 0; i < maps.keys().lengths()[row]; i++) {
            int entry = maps.keys().starts()[row] + i;
            generator.writeName(formatKey(type.keyType(), maps.keys().elements(), entry));
            writeValue(type.valueType(), maps.values().elements(), entry);
        }
        generator.writeEndObject();
    }

    private static String formatKey(Type type, Vector keys, int row) {
        int index = keys.getBaseRow(row);
        return switch (keys.getBase()) {
            case BytesVector bytes when !ValueFormatter.isFormattedBytes(type) -> formatBytes(type, bytes, index);
            case DoubleVector doubles ->
                type == SimpleType.REAL
                        ? Float.toString((float) doubles.values()[index])
                        : Double.toString(doubles.values()[index]);
            case LongVector longs
            when type == SimpleType.BING_TILE ->
                BingTile.decode(longs.values()[index]).toString();
            case BooleanVector booleans -> Boolean.toString(booleans.values()[index]);
            case ArrayVector _, MapVector _, RowVector _ -> formatNestedKey(type, keys.getValue(row));
            default -> ValueFormatter.format(type, keys.getValue(row));
        };
    }

    /** Returns the key's JSON text, since the name of a JSON member must be a string. */
    private static String formatNestedKey(Type type, Value key) {
        byte[] page =
                encodeRows(List.of(type), List.of(List.of(key))).getFirst().json();
        return new String(page, 2, page.length - 4, UTF_8);
    }
}
