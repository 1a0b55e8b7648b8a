package dev.bobbin.connectors.hive.scan;

import com.google.common.collect.Lists;
import dev.bobbin.connectors.hive.schema.HiveFormat;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.List;
import java.util.Optional;

/** A Parquet or ORC file of a Hive table. */
public record HiveColumnarFile(HiveFile file, ParquetFooter footer) implements ColumnarFile {
    private static final List<String> ACID_COLUMNS =
            List.of("operation", "originaltransaction", "bucket", "rowid", "currenttransaction", "row");

    public HiveColumnarFile {
        ColumnarFile.checkDistinctOffsets(file.entry(), footer);
        if (Lists.transform(footer.schema().fields(), field -> field.header().name())
                .equals(ACID_COLUMNS)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "File %s belongs to a Hive ACID table, which is not supported"
                            .formatted(file.entry().location()));
        }
    }

    @Override
    public FileEntry entry() {
        return file.entry();
    }

    @Override
    public List<ColumnBinding> bindColumns(List<Column> columns) {
        return columns.stream()
                .map(column -> file.findConstant(column)
                        .<ColumnBinding>map(value -> new ColumnBinding.Constant(column, value))
                        .or(() -> findField(column)
                                .map(field -> new ColumnBinding.Stored(column, enableCoercions(field))))
                        .orElseGet(() -> bindMissingColumn(column)))
                .toList();
    }

    private ColumnBinding bindMissingColumn(Column column) {
        if (file.format().columnsWithDefaults().contains(column.name())) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "File %s lacks the column %s, whose DEFAULT in Spark is not supported; rewrite the table in Spark"
                            .formatted(entry().location(), column.name()));
        }
        return new ColumnBinding.Constant(column, Value.NULL);
    }

    private Optional<ParquetField> findField(Column column) {
        List<ParquetField> fields = footer.schema().fields();
        // Hive before version 2 names the columns of an ORC file _col0, _col1 and so on.
        boolean lacksNames = file.format().format() == HiveFormat.ORC
                && fields.stream().allMatch(field -> field.header().name().matches("_col\\d+"));
        if (!file.format().matchesByName()) {
            return fields.stream().skip(file.dataColumns().indexOf(column)).findFirst();
        }
        return footer.schema()
                .findField(column.name())
                .or(() -> lacksNames ? findUnnamedField(column) : Optional.empty());
    }

    private Optional<ParquetField> findUnnamedField(Column column) {
        List<ParquetField> fields = footer.schema().fields();
        List<String> names = file.format().storedNames();
        if (fields.size() > names.size()) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    ("File %s has %d columns without names, but its partition has %d, so they cannot be matched by name."
                                    + " If only the last columns were dropped, set the table property orc.column.index.access=true; otherwise rewrite the file")
                            .formatted(entry().location(), fields.size(), names.size()));
        }
        int index = names.indexOf(column.name());
        return index < 0 ? Optional.empty() : fields.stream().skip(index).findFirst();
    }

    private static ParquetField enableCoercions(ParquetField field) {
        return field.mapLeaves(leaf -> new ParquetField.Primitive(
                leaf.header(), leaf.element(), leaf.leafIndex(), leaf.repetitionLevel(), true));
    }
}
