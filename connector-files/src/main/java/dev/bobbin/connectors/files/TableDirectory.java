package dev.bobbin.connectors.files;

import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.LocalFileVersions;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.spi.HiddenColumns;
import java.util.List;

/**
 * A table's directory, with what every node needs to know of its declaration.
 *
 * @param scanStartEpochNanos see {@link LocalFileVersions#addScanStart}; 0 outside a scan
 */
record TableDirectory(String location, TextOptions options, boolean hasHiddenPath, long scanStartEpochNanos) {
    TableDirectory(String location, TextOptions options) {
        this(location, options, false, 0);
    }

    /** Adds {@link HiddenColumns#PATH} to each file's partition, unless one of the table's {@code columns} has that name. */
    TableDirectory withHiddenColumns(List<Column> columns) {
        return new TableDirectory(
                location,
                options,
                columns.stream().noneMatch(column -> column.name().equals(HiddenColumns.PATH.name())),
                scanStartEpochNanos);
    }

    List<Column> getHiddenColumns() {
        return hasHiddenPath ? List.of(HiddenColumns.PATH) : List.of();
    }

    DataFile toDataFile(FileEntry entry) {
        return new DataFile(entry.location().substring(location.length() + 1), entry.sizeBytes(), entry.version());
    }

    FileEntry toEntry(DataFile file) {
        FileEntry entry = new FileEntry(location + "/" + file.path(), file.sizeBytes(), file.version());
        return scanStartEpochNanos == 0 ? entry : LocalFileVersions.addScanStart(entry, scanStartEpochNanos);
    }

    PartitionPath getPartition(FileEntry entry) {
        PartitionPath partition = PartitionPath.parse(toDataFile(entry).path(), options);
        return hasHiddenPath ? partition.withLocation(entry) : partition;
    }
}
