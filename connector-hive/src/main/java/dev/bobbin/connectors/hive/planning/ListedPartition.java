package dev.bobbin.connectors.hive.planning;

import com.google.common.base.Suppliers;
import dev.bobbin.connectors.hive.scan.HiveFile;
import dev.bobbin.connectors.hive.schema.HiveSchema;
import dev.bobbin.connectors.hive.schema.PartitionFormat;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.metastore.StoredSize;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.HiddenColumns;
import dev.bobbin.spi.io.PlanningSlot;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A partition with its files. A table without partition keys has one.
 *
 * @param name such as {@code day=2024-01-31/hour=7}
 * @param values one for each partition key
 */
record ListedPartition(
        String name,
        List<Value> values,
        String location,
        PartitionFormat format,
        StoredSize storedSize,
        List<FileEntry> files) {
    /** The names of Hive and Trino, and those of Presto. */
    private static final Pattern BUCKET_FILE =
            Pattern.compile(".*/(?:(0\\d{1,8})_\\d+[^/]*|[^/]*_bucket-(\\d{1,9})(?:[-_.][^/]*)?)");

    ListedPartition withValues(List<Value> newValues) {
        return new ListedPartition(name, newValues, location, format, storedSize, files);
    }

    List<HiveFile> bindFiles(FileStorage storage, HiveSchema schema) {
        Supplier<Map<String, Instant>> modificationTimes =
                Suppliers.memoize(() -> PlanningSlot.callBlocking(() -> storage.listAllFiles(location)));
        return files.stream()
                .map(file -> new HiveFile(file, schema.dataColumns(), format, column -> {
                    int keyIndex = schema.partitionColumns().indexOf(column);
                    if (keyIndex >= 0) {
                        return Optional.of(values.get(keyIndex));
                    }
                    return column.name().startsWith("$")
                                    && schema.listHiddenColumns().contains(column)
                            ? Optional.of(getHiddenValue(column, file, modificationTimes))
                            : Optional.empty();
                }))
                .toList();
    }

    private Value getHiddenValue(Column column, FileEntry file, Supplier<Map<String, Instant>> modificationTimes) {
        if (column.equals(HiddenColumns.FILE_MODIFIED_TIME)) {
            if (file.location().equals(location)) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "%s is not supported for the location %s, which is not a directory"
                                .formatted(column.name(), location));
            }
            Instant time = Optional.ofNullable(modificationTimes.get().get(file.location()))
                    .orElseThrow(file::createChangedError);
            return new Value.Int128Value(time.toEpochMilli() * 1000, 0);
        }
        if (column.equals(HiveSchema.BUCKET)) {
            Matcher matcher = BUCKET_FILE.matcher(file.location());
            if (!matcher.matches()) {
                throw new BobbinException(
                        ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                        "The name of file %s has no bucket number".formatted(file.location()));
            }
            return Value.of(Long.parseLong(matcher.group(matcher.group(1) != null ? 1 : 2)));
        }
        return column.equals(HiveSchema.FILE_SIZE)
                ? Value.of(file.sizeBytes())
                : Value.of(column.equals(HiveSchema.PARTITION) ? name : file.location());
    }
}
