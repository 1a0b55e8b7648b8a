package dev.bobbin.connectors.iceberg;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;

/**
 * The names of a table's name mapping that its schemas give to several fields. Unlike {@link NameHistory}, it includes the changes of
 * other engines, but does not tell which files precede them.
 *
 * @param versions the distinct assignments of these names, by schema ID
 * @param currentNames the assignment of the current schema
 * @param parentIds has each field that had such a name and its descendants, with the ID of its parent
 * @param staleFieldIds the fields that keep such a name in the mapping, although a later field has it. An importer may store the later
 *     field's metrics under them. Those of {@link NameHistory#getIdsWithUnreliableMetrics()} are omitted.
 */
public record ReusedNames(
        List<SchemaVersion> versions,
        List<ImportedName> currentNames,
        SortedMap<Integer, Integer> parentIds,
        List<Integer> staleFieldIds) {
    private static final ReusedNames NONE =
            new ReusedNames(List.of(), List.of(), Collections.emptySortedMap(), List.of());

    /** @param fieldIds the fields of this version that have a reused name in any version */
    public record SchemaVersion(List<ImportedName> names, List<Integer> fieldIds) {}

    public static ReusedNames of(TableMetadata table, NameHistory history) {
        String mappingJson = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        if (mappingJson == null || table.schemas().size() == 1) {
            return NONE;
        }
        List<List<ImportedName>> schemas = Stream.concat(
                        table.schemas().stream().sorted(Comparator.comparingInt(Schema::schemaId)),
                        Stream.of(table.schema()))
                .map(ImportedName::listAll)
                .toList();
        Set<ImportedName> reused = findReusedNames(schemas, mappingJson);
        if (reused.isEmpty()) {
            return NONE;
        }
        Set<Integer> fieldIds = reused.stream().map(ImportedName::fieldId).collect(Collectors.toSet());
        List<SchemaVersion> versions = schemas.stream()
                .map(names -> new SchemaVersion(
                        names.stream().filter(reused::contains).toList(),
                        names.stream()
                                .map(ImportedName::fieldId)
                                .filter(fieldIds::contains)
                                .toList()))
                .toList();
        return new ReusedNames(
                versions.stream().distinct().toList(),
                versions.getLast().names(),
                indexDescendants(table, fieldIds),
                listStaleFieldIds(versions, NameMappingParser.fromJson(mappingJson), history));
    }

    /** Omits names that differ only in case within one schema, and those that the mapping gives to none of their fields. */
    private static Set<ImportedName> findReusedNames(List<List<ImportedName>> schemas, String mappingJson) {
        SetMultimap<Map.Entry<Integer, String>, ImportedName> byKey = LinkedHashMultimap.create();
        Set<Map.Entry<Integer, String>> duplicateKeys = new HashSet<>();
        for (List<ImportedName> names : schemas) {
            Set<Map.Entry<Integer, String>> keys = new HashSet<>();
            for (ImportedName name : names) {
                byKey.put(name.getKey(), name);
                if (!keys.add(name.getKey())) {
                    duplicateKeys.add(name.getKey());
                }
            }
        }
        byKey.asMap()
                .entrySet()
                .removeIf(entry -> entry.getValue().size() == 1 || duplicateKeys.contains(entry.getKey()));
        if (!byKey.isEmpty()) {
            NameMapping mapping = NameMappingParser.fromJson(mappingJson);
            byKey.asMap().values().removeIf(names -> names.stream().noneMatch(name -> isMapped(name, mapping)));
        }
        return Set.copyOf(byKey.values());
    }

    private static boolean isMapped(ImportedName name, NameMapping mapping) {
        MappedField field = mapping.find(name.fieldId());
        return field != null && name.isNameOf(field);
    }

    private static SortedMap<Integer, Integer> indexDescendants(TableMetadata table, Set<Integer> fieldIds) {
        Map<Integer, Integer> allParentIds = new HashMap<>();
        fieldIds.forEach(id -> allParentIds.put(id, ImportedName.ROOT_ID));
        table.schemas().forEach(schema -> allParentIds.putAll(TypeUtil.indexParents(schema.asStruct())));
        SortedMap<Integer, Integer> parentIds = new TreeMap<>(allParentIds);
        parentIds.keySet().removeIf(id -> streamPathToRoot(id, allParentIds).noneMatch(fieldIds::contains));
        return parentIds;
    }

    private static Stream<Integer> streamPathToRoot(int fieldId, Map<Integer, Integer> parentIds) {
        return Stream.iterate(fieldId, parentIds::containsKey, id -> parentIds.getOrDefault(id, ImportedName.ROOT_ID));
    }

    private static List<Integer> listStaleFieldIds(
            List<SchemaVersion> versions, NameMapping mapping, NameHistory history) {
        List<ImportedName> names =
                versions.stream().flatMap(version -> version.names().stream()).toList();
        Map<Map.Entry<Integer, String>, ImportedName> lastNames = new HashMap<>();
        names.forEach(name -> lastNames.put(name.getKey(), name));
        Set<Integer> movedIds = history.getIdsWithUnreliableMetrics();
        return names.stream()
                .filter(name -> !name.equals(lastNames.get(name.getKey())) && isMapped(name, mapping))
                .map(ImportedName::fieldId)
                .filter(id -> !movedIds.contains(id))
                .distinct()
                .toList();
    }

    /** Returns the IDs of the fields that had a reused name. */
    public Set<Integer> collectFieldIds() {
        return streamNames().map(ImportedName::fieldId).collect(Collectors.toSet());
    }

    public boolean isEmpty() {
        return versions.isEmpty();
    }

    /**
     * Returns the fields that have the reused names in {@code importSchema}. It is empty if no schema of the table agrees, since an
     * importer can write a manifest with field IDs of its own.
     */
    public List<ImportedName> listNamesAtImport(Schema importSchema) {
        Set<Map.Entry<Integer, String>> keys =
                streamNames().map(ImportedName::getKey).collect(Collectors.toSet());
        List<ImportedName> names = ImportedName.listAll(importSchema).stream()
                .filter(name -> keys.contains(name.getKey()))
                .toList();
        return versions.stream().anyMatch(version -> version.names().equals(names)) ? names : List.of();
    }

    /**
     * Returns the size in bytes of each field that had a reused name and has metrics in {@code file}, or 0 if they lack the size.
     *
     * @param hasRemovedSchemas whether any field may have had a reused name
     */
    public SortedMap<Integer, Long> sumFieldSizes(DataFile file, boolean hasRemovedSchemas) {
        if (isEmpty() && !hasRemovedSchemas) {
            return Collections.emptySortedMap();
        }
        Map<Integer, Long> leafSizes = new HashMap<>();
        if (file.valueCounts() != null) {
            file.valueCounts().keySet().forEach(id -> leafSizes.put(id, 0L));
        }
        if (file.columnSizes() != null) {
            leafSizes.putAll(file.columnSizes());
        }
        SortedMap<Integer, Long> sizes = new TreeMap<>();
        leafSizes.forEach((leafId, sizeBytes) ->
                streamPathToRoot(leafId, parentIds).forEach(id -> sizes.merge(id, sizeBytes, Long::sum)));
        sizes.keySet().retainAll(collectFieldIds());
        if (hasRemovedSchemas) {
            sizes.putAll(leafSizes);
        }
        return sizes;
    }

    /** Returns the names that a file with {@code sequenceNumber} may use although {@code history} gives them to another field. */
    public Set<ImportedName> findUnrecordedNames(NameHistory history, long sequenceNumber) {
        return streamNames().collect(Collectors.groupingBy(ImportedName::getKey)).values().stream()
                .flatMap(names -> selectUnrecordedNames(removeUnmappedNames(names, history), history, sequenceNumber))
                .collect(Collectors.toSet());
    }

    /** Omits the fields that had one of {@code names} only before Bobbin gave it to a field while the mapping lacked it. */
    private List<ImportedName> removeUnmappedNames(List<ImportedName> names, NameHistory history) {
        return names.stream()
                .filter(name -> history.addedNames().stream().anyMatch(added -> added.hasTarget(name)))
                .findFirst()
                .map(added -> Stream.concat(
                                versions.stream()
                                        .dropWhile(version -> !version.names().contains(added))
                                        .flatMap(version -> version.names().stream()),
                                names.stream()
                                        .filter(name ->
                                                history.movedNames().stream().anyMatch(move -> move.hasTarget(name))))
                        .filter(names::contains)
                        .distinct()
                        .toList())
                .orElse(names);
    }

    /** @param names one name, with each field that had it, by schema ID */
    private Stream<ImportedName> selectUnrecordedNames(
            List<ImportedName> names, NameHistory history, long sequenceNumber) {
        List<MovedName> moves = history.movedNames().stream()
                .filter(move -> names.stream().anyMatch(move::hasTarget))
                .sorted(Comparator.comparingLong(MovedName::lastSequenceNumber))
                .toList();
        boolean hasUnrecordedField = moves.isEmpty()
                || moves.getFirst().mappedFieldId() != names.getFirst().fieldId()
                || names.stream().skip(1).anyMatch(name -> moves.stream().noneMatch(move -> move.hasTarget(name)));
        int earlierCount = (int) moves.stream()
                .filter(move -> sequenceNumber > move.lastSequenceNumber())
                .count();
        if (earlierCount == 0) {
            return hasUnrecordedField ? names.stream() : Stream.empty();
        }
        MovedName lastMove = moves.get(earlierCount - 1);
        if (sequenceNumber <= lastMove.lastUndatedNumber()) {
            return names.stream();
        }
        boolean isConfirmed = earlierCount < moves.size()
                ? moves.get(earlierCount).fieldId() == lastMove.fieldId()
                : currentNames.stream().anyMatch(lastMove::hasTarget);
        return names.stream()
                .filter(name -> hasUnrecordedField
                        || (name.fieldId() == lastMove.mappedFieldId()
                                && (!isConfirmed || hasUnrecordedReturn(name, moves))))
                .filter(name -> !isDroppedBefore(name.fieldId(), lastMove));
    }

    /** Returns whether a schema after the first of {@code moves} has {@code name}, although no move has given it back. */
    private boolean hasUnrecordedReturn(ImportedName name, List<MovedName> moves) {
        return moves.stream().noneMatch(move -> move.hasTarget(name))
                && streamVersionsSince(moves.getFirst())
                        .anyMatch(version -> version.names().contains(name));
    }

    /** Field IDs increase, and a dropped field does not return. */
    private boolean isDroppedBefore(int fieldId, MovedName move) {
        return streamVersionsSince(move)
                .limit(1)
                .anyMatch(version -> !version.fieldIds().contains(fieldId)
                        && version.fieldIds().stream().anyMatch(id -> id > fieldId));
    }

    private Stream<SchemaVersion> streamVersionsSince(MovedName move) {
        return versions.stream().dropWhile(version -> version.names().stream().noneMatch(move::hasTarget));
    }

    private Stream<ImportedName> streamNames() {
        return versions.stream().flatMap(version -> version.names().stream()).distinct();
    }
}
