package dev.bobbin.connectors.files;

import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.LocalFileVersions;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.spi.HiddenColumns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's directory, with what every node needs to know of its declaration.
 *
 * @param listingHostId the host that listed the files, if others may have copies; null if all hosts see the same files
 */
record TableDirectory(
        String location,
        TextOptions options,
        boolean hasHiddenPath,
        @Nullable String listingHostId) {

    /** Adds {@link HiddenColumns#PATH} to each file's partition, unless one of the table's {@code columns} has that name. */
    TableDirectory withHiddenColumns(List<Column> columns) {
        return new TableDirectory(
                location,
                options,
                columns.stream().noneMatch(column -> column.name().equals(HiddenColumns.PATH.name())),
                listingHostId);
    }

    List<Column> getHiddenColumns() {
        return hasHiddenPath ? List.of(HiddenColumns.PATH) : List.of();
    }

    DataFile toDataFile(FileEntry entry) {
        return new DataFile(entry.location().substring(location.length() + 1), entry.sizeBytes(), entry.version());
    }

    FileEntry toEntry(DataFile file) {
        FileEntry entry = new FileEntry(location + "/" + file.path(), file.sizeBytes(), file.version());
        return mayHaveCopies() && !LocalFileVersions.HOST_ID.equals(listingHostId)
                ? LocalFileVersions.describeLocalCopy(entry)
                : entry;
    }

    boolean mayHaveCopies() {
        return listingHostId != null;
    }

    PartitionPath getPartition(FileEntry entry) {
        PartitionPath partition = PartitionPath.parse(toDataFile(entry).path(), options);
        return hasHiddenPath ? partition.withLocation(entry) : partition;
    }
}
