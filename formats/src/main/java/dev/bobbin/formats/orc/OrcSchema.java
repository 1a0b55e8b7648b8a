package dev.bobbin.formats.orc;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.orc.OrcProto;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Converts the types of a footer, which are in depth-first order, to the Parquet fields that hold the same values. */
final class OrcSchema {
    private static final int MAX_DEPTH = 200;

    /** ORC has no levels. These state only that every field is optional. */
    private static final int DEFINITION_LEVEL = 1;

    private static final ParquetField.Repetition REPETITION = new ParquetField.Repetition(DEFINITION_LEVEL, 0);

    private final List<OrcProto.Type> types;
    private int nextColumnId;

    private OrcSchema(List<OrcProto.Type> types) {
        this.types = types;
    }

    static ParquetField.Struct convertTypes(List<OrcProto.Type> types) {
        if (new OrcSchema(types).convertField(0, "", 0) instanceof ParquetField.Struct root) {
            return root;
        }
        throw new ParquetErrors.UnsupportedFeatureException("a root type other than struct");
    }

    private ParquetField convertField(int columnId, String name, int depth) {
        checkFormat(columnId == nextColumnId++ && columnId < types.size(), "the types are not in depth-first order");
        if (depth > MAX_DEPTH) {
            throw new ParquetErrors.UnsupportedFeatureException("more than " + MAX_DEPTH + " levels of nesting");
        }
        OrcProto.Type type = types.get(columnId);
        String fieldId = getAttribute(type, "iceberg.id");
        ParquetField.Header header = new ParquetField.Header(
                name.toLowerCase(Locale.ROOT),
                name,
                fieldId.isEmpty() ? ParquetField.NO_ID : Integer.parseInt(fieldId),
                DEFINITION_LEVEL);
        List<ParquetField> children = new ArrayList<>();
        for (int index = 0; index < type.getSubtypesCount(); index++) {
            children.add(convertField(
                    type.getSubtypes(index),
                    index < type.getFieldNamesCount() ? type.getFieldNames(index) : "",
                    depth + 1));
        }
        return switch (type.getKind()) {
            case STRUCT -> ParquetField.Struct.markAmbiguousFields(header, children);
            case LIST -> new ParquetField.ListField(header, REPETITION, children.getFirst());
            case MAP -> new ParquetField.MapField(header, REPETITION, children.getFirst(), children.get(1));
            default -> new ParquetField.Primitive(header, convertPrimitive(type), columnId, 0, false);
        };
    }

    /** An unsupported type is described as binary, so that only reading its column fails. */
    private static SchemaElement convertPrimitive(OrcProto.Type type) {
        SchemaElement element = new SchemaElement("").setType(Type.BYTE_ARRAY);
        return switch (type.getKind()) {
            case BOOLEAN -> type.hasKind() ? element.setType(Type.BOOLEAN) : element;
            case BYTE -> element.setType(Type.INT32).setConverted_type(ConvertedType.INT_8);
            case SHORT -> element.setType(Type.INT32).setConverted_type(ConvertedType.INT_16);
            case INT -> element.setType(Type.INT32);
            case LONG -> annotateLong(type, element.setType(Type.INT64));
            case FLOAT -> element.setType(Type.FLOAT);
            case DOUBLE -> element.setType(Type.DOUBLE);
            case STRING, VARCHAR, CHAR -> element.setConverted_type(ConvertedType.UTF8);
            case DECIMAL ->
                element.setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(type.getPrecision() == 0 ? DecimalType.MAX_PRECISION : type.getPrecision())
                        // Hive 0.11 has decimals without a declared precision.
                        .setScale(type.getPrecision() == 0 ? 18 : type.getScale());
            case DATE -> element.setType(Type.INT32).setConverted_type(ConvertedType.DATE);
            case TIMESTAMP, TIMESTAMP_INSTANT -> annotateTimestamp(type, element.setType(Type.INT64));
            case BINARY ->
                getAttribute(type, "iceberg.binary-type").equals("UUID")
                        ? element.setLogicalType(LogicalType.UUID(new UUIDType()))
                        : element;
            default -> element;
        };
    }

    private static SchemaElement annotateLong(OrcProto.Type type, SchemaElement element) {
        if (getAttribute(type, "spark.sql.catalyst.type").equals("timestamp_ntz")) {
            return annotateTimestamp(type, element);
        }
        return getAttribute(type, "iceberg.long-type").equals("TIME")
                ? element.setConverted_type(ConvertedType.TIME_MICROS)
                : element;
    }

    private static SchemaElement annotateTimestamp(OrcProto.Type type, SchemaElement element) {
        TimeUnit unit = getAttribute(type, "iceberg.timestamp-unit").equals("NANOS")
                ? TimeUnit.NANOS(new NanoSeconds())
                : TimeUnit.MICROS(new MicroSeconds());
        return element.setLogicalType(
                LogicalType.TIMESTAMP(new TimestampType(type.getKind() == OrcProto.Type.Kind.TIMESTAMP_INSTANT, unit)));
    }

    private static String getAttribute(OrcProto.Type type, String key) {
        return type.getAttributesList().stream()
                .filter(attribute -> attribute.getKey().equals(key))
                .map(OrcProto.StringPair::getValue)
                .findFirst()
                .orElse("");
    }
}
