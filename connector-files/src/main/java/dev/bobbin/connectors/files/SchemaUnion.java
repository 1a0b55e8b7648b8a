package dev.bobbin.connectors.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.parquet.EmptyLeaves;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.type.StoredTypes;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The columns of all files of a table, matched by name, in the order of their first appearance. Writers choose an arbitrary type for a
 * column without values, so such a type counts only if no file has a value. The reader still checks each value against the result.
 */
final class SchemaUnion {
    private final Map<String, Type> types = new LinkedHashMap<>();
    private final Map<String, FileEntry> definingFiles = new HashMap<>();

    private final Map<String, String> conflicts = new HashMap<>();
    private final SetMultimap<String, Type> fallbackTypes = LinkedHashMultimap.create();

    /** The sets of empty leaves with which each schema has been merged. */
    private final IdentityHashMap<ParquetField.Struct, Set<BitSet>> mergedSchemas = new IdentityHashMap<>();

    private final TableDeclaration declaration;

    private SchemaUnion(TableDeclaration declaration) {
        this.declaration = declaration;
    }

    /**
     * @param sources all readable files, or those that {@link SchemaSources} selects
     * @param files all data files, whose paths decide the partition columns
     */
    static ParquetSchema inferSchema(
            FileStorage storage,
            TableDirectory directory,
            TableDeclaration declaration,
            List<ParquetFile> sources,
            List<FileEntry> files) {
        Set<String> declaredNames = declaration.columns().keySet();
        Set<String> inspectedColumns = Set.copyOf(Sets.difference(findVaryingColumns(sources), declaredNames));
        List<BitSet> emptyLeaves = ParallelLoader.loadCancellably(
                sources,
                ParallelLoader.MAX_CONCURRENT_READS,
                file -> EmptyLeaves.findIndexes(storage, file.entry(), file.footer(), inspectedColumns));
        SchemaUnion union = new SchemaUnion(declaration);
        Streams.forEachPair(
                sources.stream(),
                emptyLeaves.stream(),
                (file, leaves) -> union.addFile(file.entry(), file.footer(), leaves));
        union.conflicts.keySet().removeAll(declaredNames);
        List<PartitionPath> partitions = directory.listPartitions(files);
        return new ParquetSchema(
                directory,
                union.getColumns(partitions),
                union.conflicts,
                declaration.findPartitionOrderErrors(union.types.keySet(), partitions));
    }

    /** Returns the columns that some file lacks, or has with another type. */
    static Set<String> findVaryingColumns(List<ParquetFile> files) {
        Set<ParquetField.Struct> schemas = Sets.newIdentityHashSet();
        Multiset<Column> columns = LinkedHashMultiset.create();
        for (ParquetFile file : files) {
            if (schemas.add(file.footer().schema())) {
                columns.addAll(Set.copyOf(file.footer().getColumns(file.entry(), new BitSet())));
            }
        }
        return columns.elementSet().stream()
                .filter(column -> columns.count(column) < schemas.size())
                .map(Column::name)
                .collect(Collectors.toSet());
    }

    private void addFile(FileEntry file, ParquetFooter footer, BitSet emptyLeaves) {
        if (mergedSchemas.computeIfAbsent(footer.schema(), _ -> new HashSet<>()).add(emptyLeaves)) {
            footer.getColumns(file, emptyLeaves).forEach(column -> addColumn(file, column.name(), column.type()));
            footer.getColumns(file, new BitSet()).forEach(column -> fallbackTypes.put(column.name(), column.type()));
        }
    }

    private void addColumn(FileEntry file, String name, Type type) {
        Type known = types.getOrDefault(name, SimpleType.UNKNOWN);
        Optional<Type> common = StoredTypes.findCommonType(known, type);
        if (common.isEmpty()) {
            conflicts.putIfAbsent(
                    name,
                    "Column %s is %s in file %s, but %s in file %s"
                            .formatted(
                                    name,
                                    known,
                                    requireNonNull(definingFiles.get(name)).location(),
                                    type,
                                    file.location()));
        } else if (!common.get().equals(types.put(name, common.get()))) {
            definingFiles.put(name, file);
        }
    }

    private List<Column> getColumns(List<PartitionPath> partitions) {
        Map<String, Type> partitionTypes =
                types.containsValue(SimpleType.UNKNOWN) ? PartitionPath.inferTypes(partitions) : Map.of();
        Map<String, Type> completeTypes = new LinkedHashMap<>(types);
        // An empty list, or a row of NULLs, has no value in a leaf, but only its own structure can hold it.
        List<Map.Entry<String, Type>> fallbacks = fallbackTypes.entries().stream()
                .sorted(Comparator.comparingInt(entry -> -countGroups(entry.getValue())))
                .toList();
        for (Map.Entry<String, Type> fallback : Iterables.concat(partitionTypes.entrySet(), fallbacks)) {
            completeTypes.computeIfPresent(
                    fallback.getKey(), (_, type) -> StoredTypes.completeType(type, fallback.getValue()));
        }
        return declaration.resolveColumns(completeTypes, partitions);
    }

    private static int countGroups(Type type) {
        return switch (type) {
            case ArrayType(Type element) -> 1 + countGroups(element);
            case MapType map -> 1 + countGroups(map.valueType());
            case RowType row ->
                1
                        + row.fields().stream()
                                .mapToInt(field -> countGroups(field.type()))
                                .sum();
            default -> 0;
        };
    }
}
