package dev.bobbin.connectors.files;

import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.parquet.ParquetField;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The files that determine a Parquet table's columns. Any subset of the table that includes them has the same columns, types and conflicts.
 *
 * @param files the first file with each combination of schema, empty leaves and types of partition values
 * @param varyingColumns the columns that were inspected for empty leaves, sorted
 */
record SchemaSources(List<FileEntry> files, List<String> varyingColumns) {
    private record Signature(BitSet emptyLeaves, List<Column> partitionTypes) {}

    /** @param emptyLeaves those of each of {@code files} */
    static SchemaSources selectFrom(
            List<ParquetFormat.ParquetFile> files, List<BitSet> emptyLeaves, Set<String> varyingColumns) {
        IdentityHashMap<ParquetField.Struct, Set<Signature>> signatures = new IdentityHashMap<>();
        List<FileEntry> selected = new ArrayList<>();
        for (int index = 0; index < files.size(); index++) {
            ParquetFormat.ParquetFile file = files.get(index);
            if (signatures
                    .computeIfAbsent(file.footer().schema(), _ -> new HashSet<>())
                    .add(new Signature(emptyLeaves.get(index), file.partition().inferOwnTypes()))) {
                selected.add(file.entry());
            }
        }
        return new SchemaSources(selected, varyingColumns.stream().sorted().toList());
    }

    /** Adds one of {@code unreadableFiles} for each missing combination of partition types, since their paths count too. */
    SchemaSources coverPartitionTypes(TableDirectory directory, List<FileEntry> unreadableFiles) {
        Set<List<Column>> coveredTypes = new HashSet<>();
        files.forEach(file -> coveredTypes.add(directory.getPartition(file).inferOwnTypes()));
        List<FileEntry> selected = new ArrayList<>(files);
        for (FileEntry file : unreadableFiles) {
            if (coveredTypes.add(directory.getPartition(file).inferOwnTypes())) {
                selected.add(file);
            }
        }
        return new SchemaSources(selected, varyingColumns);
    }
}
