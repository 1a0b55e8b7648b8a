package dev.bobbin.connectors.iceberg.adoption;

import dev.bobbin.connectors.iceberg.FutureTimes;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.deletion.RealLocations;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.schema.SchemaConverter;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.formats.table.ColumnarTable;
import dev.bobbin.formats.table.ColumnarTable.ListedFile;
import dev.bobbin.formats.table.PartitionNames;
import dev.bobbin.formats.table.TransactionalFormats;
import dev.bobbin.formats.text.TextValues;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.write.ProcedureCall;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;

/** Existing files, and the columns that a directory or another table has in them. */
public record FileSource(List<Column> columns, List<Column> partitionColumns, List<ListedFile> files) {
    /** Bounds the change's log record, and the heap of its commit. */
    private static final int MAX_FILE_COUNT = 100_000;

    /** The values of {@code recursive_directory}. */
    public enum Recursion {
        TRUE,
        FALSE,
        FAIL
    }

    /** Lists {@code location}, which is a directory or one file. Its columns are those of {@code target}. */
    public static FileSource ofLocation(
            FileStorage storage, String location, String format, Recursion recursion, TableMetadata target) {
        if (target.spec().isPartitioned()) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "add_files does not support partitioned tables; use add_files_from_table");
        }
        List<FileEntry> entries = storage.listFiles(location, name -> {
            TransactionalFormats.rejectMarker(name, location);
            return !FileStorage.isHidden(name);
        });
        List<Column> columns = IcebergTypes.toColumns(target.schema().asStruct());
        List<ListedFile> files = new ArrayList<>();
        boolean isDirectory =
                LocalStorage.findPath(location).map(Files::isDirectory).orElse(!entries.isEmpty());
        for (FileEntry entry : isDirectory ? entries : List.of(storage.describeFile(location))) {
            boolean isNested = entry.location().indexOf('/', location.length() + 1) >= 0;
            if (isNested && recursion == Recursion.FAIL) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "File %s is in a subdirectory; set recursive_directory to 'true' or 'false'"
                                .formatted(entry.location()));
            }
            if (entry.sizeBytes() > 0 && (!isNested || recursion == Recursion.TRUE)) {
                files.add(new ListedFile(entry, footer -> new PlainFile(entry, footer, format)));
            }
        }
        return new FileSource(columns, List.of(), files);
    }

    private record PlainFile(FileEntry entry, ParquetFooter footer, String format) implements ColumnarFile {
        PlainFile {
            if (!footer.rowGroups().stream()
                    .allMatch(group -> group.formatName().equalsIgnoreCase(format))) {
                throw ProcedureCall.createArgumentError(
                        "File %s does not have the format %s".formatted(entry.location(), format));
            }
        }

        @Override
        public List<ColumnBinding> bindColumns(List<Column> columns) {
            return columns.stream()
                    .map(column -> footer.schema()
                            .findField(column.name())
                            .<ColumnBinding>map(field -> new ColumnBinding.Stored(column, field))
                            .orElseGet(() -> new ColumnBinding.Constant(column, Value.NULL)))
                    .toList();
        }
    }

    /** @param partitionFilter the text of the selected value, by the name of a partition column */
    public static FileSource ofTable(Table table, Map<String, String> partitionFilter) {
        Table selected = table instanceof StoredTable whole && whole.contents() instanceof ColumnarTable rounded
                ? new StoredTable(
                        whole.handle(), rounded.findUnroundedTable().orElse(whole.contents()), whole.session())
                : table;
        for (Map.Entry<String, String> entry : partitionFilter.entrySet()) {
            selected = selectPartitions(selected, entry.getKey().toLowerCase(Locale.ROOT), entry.getValue());
        }
        if (!(selected instanceof StoredTable stored && stored.contents() instanceof ColumnarTable columnar)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The source must be a Parquet or ORC table in a catalog of type hive or files");
        }
        ColumnarTable.FileListing listing = columnar.listColumnarFiles();
        return new FileSource(selected.getColumns(), listing.partitionColumns(), listing.files());
    }

    private static Table selectPartitions(Table table, String name, String text) {
        Supplier<BobbinException> error = () -> ProcedureCall.createArgumentError(
                "partition_filter names '%s', which is not a partition column".formatted(name));
        Column column = table.getColumns().stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow(error);
        Expression reference = new Expression.ColumnReference(0, column.type());
        Expression condition = text.equals(PartitionNames.NULL_VALUE)
                ? new Expression.Call(Operators.IS_NULL, List.of(reference), SimpleType.BOOLEAN)
                : TextValues.parse(column.type(), text)
                        .map(value -> new Expression.Call(
                                Operators.EQUAL,
                                List.of(reference, new Expression.Literal(column.type(), value)),
                                SimpleType.BOOLEAN))
                        .orElseThrow(() -> ProcedureCall.createArgumentError(
                                "partition_filter has '%s' for '%s', which is not a %s"
                                        .formatted(text, name, column.type())));
        return table.applyFilter(new Pushdown.Selection(List.of(column), condition))
                .filter(result -> result.appliedFilter().equals(condition))
                .orElseThrow(error)
                .table();
    }

    /** Reads every footer, and returns the files that have rows. It throws unless {@code target} would have the source's values. */
    public List<ExternalFile> validateFiles(FileStorage storage, TableMetadata target) {
        if (files.size() > MAX_FILE_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The source has %d files, but one statement adds at most %d; add its partitions or directories separately"
                            .formatted(files.size(), MAX_FILE_COUNT));
        }
        columns.forEach(column -> checkColumn(column, target));
        checkOutsideTable(target);
        checkDistinctLocations();
        NameMapping mapping =
                NameMappingParser.fromJson(ImportMappings.ensureMapping(FutureTimes.shiftToPresent(target))
                        .property(TableProperties.DEFAULT_NAME_MAPPING, ""));
        return files.isEmpty()
                ? List.of()
                : ParallelLoader.loadCancellably(
                                files,
                                ColumnarFile.getFooterConcurrency(
                                        files.getFirst().entry().location()),
                                file -> Optional.of(FooterCache.readFooter(storage, file.entry()))
                                        .filter(footer -> !footer.rowGroups().isEmpty())
                                        .map(footer -> new FileValidator(
                                                        target,
                                                        mapping,
                                                        columns,
                                                        file.binder().apply(footer))
                                                .validateFile()))
                        .stream()
                        .flatMap(Optional::stream)
                        .toList();
    }

    /** A further field of a row could show values that the source hides. The footers decide whether another column's type fits. */
    private void checkColumn(Column column, TableMetadata target) {
        Types.NestedField field = IcebergTypes.getField(target.schema().asStruct(), column);
        if (field == null) {
            throw new BobbinException(
                    StandardErrorCode.COLUMN_NOT_FOUND,
                    "The table lacks the source's column '%s'".formatted(column.name()));
        }
        Type type = IcebergTypes.toType(field.type());
        if (!type.equals(column.type()) && (field.type().isNestedType() || partitionColumns.contains(column))) {
            Type expected = IcebergTypes.toType(new SchemaConverter(target.formatVersion() >= 3).toType(column.type()));
            if (!type.equals(expected) && !(type == SimpleType.BIGINT && expected == SimpleType.INTEGER)) {
                throw new BobbinException(
                        StandardErrorCode.TYPE_MISMATCH,
                        "Column '%s' has the type %s, but the source needs %s"
                                .formatted(column.name(), type, expected));
            }
        }
    }

    /** A snapshot has each location once, so it would lack the rows of all but one of the partitions that share a directory. */
    private void checkDistinctLocations() {
        Set<String> locations = new HashSet<>();
        for (ListedFile file : files) {
            if (!locations.add(file.entry().location())) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "File %s is in several partitions of the source; give each its own location, select one with partition_filter, or copy the rows with INSERT"
                                .formatted(file.entry().location()));
            }
        }
    }

    /** The collector takes every file in a table's directories for the table's own. */
    private void checkOutsideTable(TableMetadata target) {
        RealLocations realLocations = new RealLocations();
        for (String directory : IcebergLocations.getFileDirectories(target)) {
            for (ListedFile file : files) {
                String location = file.entry().location();
                if (IcebergLocations.isInside(location, directory) || realLocations.isBelow(location, directory)) {
                    throw ProcedureCall.createArgumentError(
                            "File %s is in the table's own directory %s".formatted(location, directory));
                }
            }
        }
    }
}
