package dev.bobbin.connectors.hive.scan;

import dev.bobbin.connectors.hive.schema.HiveSchema;
import dev.bobbin.connectors.hive.schema.PartitionFormat;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.EmptySource;
import dev.bobbin.spi.scan.RangePruner;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The row groups or lines of a file that start in {@code range}.
 *
 * @param constants the values of the scanned partition keys and hidden columns, by name
 * @param format null if it is the table's
 */
public record HiveSplit(
        FileEntry file,
        RowRange range,
        SortedMap<String, Value> constants,
        @Nullable PartitionFormat format) {
    public BatchSource openScan(FileStorage storage, FooterCache footers, HiveSchema schema, ScanRequest request) {
        if (!RangePruner.mayMatchSplit(
                request, column -> ColumnRange.ofConstant(Optional.ofNullable(constants.get(column.name()))))) {
            return new EmptySource();
        }
        HiveFile source = new HiveFile(
                file,
                schema.dataColumns(),
                Objects.requireNonNullElse(format, schema.format()),
                column -> Optional.ofNullable(constants.get(column.name())));
        return source.format().format().isColumnar()
                ? new HiveColumnarFile(source, footers.getFooter(storage, file))
                        .scanRowGroups(storage, range, request.columns(), _ -> request)
                : new HiveTextReader(storage, source).openScan(range, request);
    }
}
