package dev.bobbin.connectors.files.export;

import com.google.common.base.Strings;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.OutputFile;
import dev.bobbin.formats.parquet.write.FieldDefinition;
import dev.bobbin.formats.parquet.write.PageEncoder;
import dev.bobbin.formats.parquet.write.ParquetWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** Parquet without field IDs and delta encoding, so that old readers and name mappings work. */
record ParquetExportFormat(List<Column> columns, String codec) implements ExportFormat {
    private static final int MAX_ROW_GROUP_ROW_COUNT = 1 << 20;
    private static final long MAX_ROW_GROUP_BYTES = 128 << 20;

    @Override
    public List<Column> listWrittenColumns() {
        return listFields().stream()
                .map(field -> new Column(field.name(), field.type()))
                .toList();
    }

    @Override
    public String getSuffix() {
        return ".parquet";
    }

    @Override
    public Optional<String> findDeclaration() {
        return Optional.empty();
    }

    @Override
    public FileEncoder createEncoder(OutputFile output, long memoryLimitBytes) {
        ParquetWriter writer = new ParquetWriter(
                listFields(), new PageEncoder(codec.equals("NONE") ? "uncompressed" : codec, false), () -> output);
        return new FileEncoder() {
            private int[] rows = new int[0];

            @Override
            public void append(Batch batch) {
                if (rows.length < batch.rowCount()) {
                    rows = IntStream.range(0, batch.rowCount()).toArray();
                }
                writer.append(batch, rows, batch.rowCount());
                if (writer.getBufferedRowCount() >= MAX_ROW_GROUP_ROW_COUNT
                        || writer.getRetainedBytes() >= Math.min(memoryLimitBytes, MAX_ROW_GROUP_BYTES)) {
                    writer.finishRowGroup();
                }
            }

            @Override
            public long getSizeBytes() {
                return writer.getWrittenBytes() + writer.getBufferedBytes();
            }

            @Override
            public void finish() {
                var _ = writer.finish(_ -> {});
            }
        };
    }

    private List<FieldDefinition> listFields() {
        return columns.stream()
                .map(column -> toField(column.name(), column.type(), false))
                .toList();
    }

    /** The field has the nearest type that the writer supports. */
    private static FieldDefinition toField(String name, Type type, boolean isRequired) {
        List<FieldDefinition> children = switch (type) {
            case ArrayType array -> List.of(toField("element", array.elementType(), false));
            case MapType map -> List.of(toField("key", map.keyType(), true), toField("value", map.valueType(), false));
            case RowType row ->
                row.fields().stream()
                        .map(field -> toField(
                                Strings.nullToEmpty(field.name()).toLowerCase(Locale.ROOT), field.type(), false))
                        .toList();
            default -> List.of();
        };
        Type stored = switch (type) {
            case ArrayType _ -> new ArrayType(children.getFirst().type());
            case MapType _ ->
                new MapType(children.getFirst().type(), children.getLast().type());
            case RowType _
            when children.stream()
                            .map(FieldDefinition::name)
                            .filter(child -> !child.isEmpty())
                            .distinct()
                            .count()
                    == children.size() ->
                new RowType(children.stream()
                        .map(child -> new RowType.Field(child.name(), child.type()))
                        .toList());
            case SimpleType.TINYINT, SimpleType.SMALLINT -> SimpleType.INTEGER;
            case SimpleType.BOOLEAN,
                    SimpleType.INTEGER,
                    SimpleType.BIGINT,
                    SimpleType.REAL,
                    SimpleType.DOUBLE,
                    SimpleType.DATE,
                    SimpleType.UUID,
                    SimpleType.VARBINARY -> type;
            case DecimalType _ -> type;
            case VarcharType _, CharType _ -> VarcharType.VARCHAR;
            case TimeType time when !time.withZone() -> new TimeType(Math.max(time.precision(), 6), false);
            case TimestampType timestamp -> new TimestampType(Math.max(timestamp.precision(), 6), timestamp.withZone());
            default ->
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "'%s' has the type %s, which a Parquet export does not support".formatted(name, type));
        };
        return new FieldDefinition(name, FieldDefinition.NO_ID, isRequired, stored, 0, children);
    }
}
