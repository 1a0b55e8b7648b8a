package dev.bobbin.connectors.delta.scan;

import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import java.util.List;
import java.util.stream.Stream;

/** A data file with its footer. */
public record DeltaParquetFile(DeltaSchema schema, DeltaFile file, ParquetFooter footer) implements ColumnarFile {
    public DeltaParquetFile {
        ColumnarFile.checkDistinctOffsets(file.entry(), footer);
        if (schema.mappings().stream().anyMatch(mapping -> mapping.id() != ParquetField.NO_ID)
                && footer.schema().fields().stream()
                        .allMatch(field -> field.header().id() == ParquetField.NO_ID)) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "File %s has no field IDs, but its table maps columns by ID"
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
                .map(column -> file.findConstant(schema, column)
                        .<ColumnBinding>map(value -> new ColumnBinding.Constant(column, value))
                        .or(() -> schema.getMapping(column)
                                .findField(footer.schema())
                                .map(field -> new ColumnBinding.Stored(column, field)))
                        .orElseGet(() -> new ColumnBinding.Constant(column, Value.NULL)))
                .toList();
    }

    @Override
    public InputFile openFile(FileStorage storage) {
        return storage.openFile(entry(), file.modificationMillis());
    }

    public long countLiveRows() {
        return footer.rowGroups().stream()
                        .mapToLong(ParquetFooter.RowGroup::rowCount)
                        .sum()
                - file.countDeletedRows();
    }

    /** Removes the deleted rows before the request's filters see them. */
    BatchSource openScan(FileStorage storage, RowRange range, ScanRequest request) {
        if (file.deletionVector() == null) {
            return scanRowGroups(storage, range, request.columns(), _ -> request);
        }
        var deletedPositions = file.deletionVector().loadPositions(storage, schema.location());
        return scanRowGroups(
                storage,
                range,
                request.columns(),
                group -> request.withFilters(
                        request.columns(),
                        Stream.concat(
                                        Stream.of(DeletionVector.createFilter(deletedPositions, group.firstRow())),
                                        request.filters().stream())
                                .toList()));
    }
}
