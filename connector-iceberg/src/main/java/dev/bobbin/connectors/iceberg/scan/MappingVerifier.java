package dev.bobbin.connectors.iceberg.scan;

import com.google.common.collect.ListMultimap;
import dev.bobbin.connectors.iceberg.MovedName;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;

/**
 * Finds the fields for which the manifest's metrics contradict the mapping of the file of {@code split}. An importer stores metrics under
 * the fields that the file's columns meant at the import, so they show a reuse of a name after nothing else does.
 */
record MappingVerifier(
        SnapshotDescriptor snapshot, NameMapping storedMapping, ParquetFooter footer, IcebergSplit split) {
    /** Returns the fields that have lost the column of their metrics under {@code mapping}, and those that may have gained it. */
    Set<Integer> findContradictedFieldIds(MappedFields mapping) {
        if (split.fieldSizes().isEmpty()
                || !split.namesAtImport().isEmpty()
                || WrittenSchemas.hasFieldIds(footer.schema())) {
            return Set.of();
        }
        ListMultimap<Integer, ParquetField> columns = FieldBinder.indexColumns(footer.schema(), mapping);
        Map<Integer, Long> unexplainedSizes = new HashMap<>();
        columns.forEach((id, column) -> unexplainedSizes.put(id, MappingSelector.sumSizeBytes(footer, column)));
        Map<Integer, Long> unmatchedMetrics = new HashMap<>();
        Set<Integer> explainedIds = new HashSet<>();
        split.fieldSizes().forEach((id, sizeBytes) -> {
            List<Integer> matches = listMeasuredIds(id).stream()
                    .filter(measured -> columns.containsKey(measured)
                            && (sizeBytes == 0 || sizeBytes.equals(unexplainedSizes.get(measured))))
                    .toList();
            explainedIds.addAll(matches);
            if (matches.isEmpty()) {
                unmatchedMetrics.put(id, sizeBytes);
            }
        });
        unexplainedSizes.keySet().removeAll(explainedIds);
        Set<Integer> contradictedIds = new HashSet<>();
        unmatchedMetrics.forEach((id, sizeBytes) -> {
            // A mapping need not keep the name of a dropped field.
            if (snapshot.getSchema().findField(id) != null || !hasUnmappedColumn(columns, sizeBytes)) {
                unexplainedSizes.forEach((otherId, otherSizeBytes) -> {
                    if (sizeBytes == 0 ? mayHaveTakenName(otherId, columns) : sizeBytes.equals(otherSizeBytes)) {
                        contradictedIds.addAll(List.of(id, otherId));
                    }
                });
            }
        });
        return contradictedIds;
    }

    /**
     * An importer stores the metrics of a moved name under the field that keeps it in the stored mapping. Once another engine has changed
     * the mapping, such metrics can also be from a time when that engine had given the name back.
     */
    private Set<Integer> listMeasuredIds(int fieldId) {
        boolean mayHaveReturned = snapshot.getSchema().findField(fieldId) != null
                && snapshot.nameHistory().movedNames().stream()
                        .filter(move -> move.mappedFieldId() == fieldId)
                        .anyMatch(this::isMappedToNewField);
        return mayHaveReturned
                ? Set.of(fieldId)
                : snapshot.nameHistory().findMeasuredFieldIds(fieldId, split.sequenceNumber());
    }

    private boolean isMappedToNewField(MovedName move) {
        MappedField field = storedMapping.find(move.fieldId());
        return move.fieldId() != move.mappedFieldId()
                && field != null
                && field.names().stream().anyMatch(move.name()::equalsIgnoreCase);
    }

    /** Bobbin's imports have no sizes, and metrics only for top-level fields of primitive types. */
    private boolean mayHaveTakenName(int fieldId, ListMultimap<Integer, ParquetField> columns) {
        return snapshot.getSchema().asStruct().field(fieldId) != null
                && columns.get(fieldId).getFirst() instanceof ParquetField.Primitive;
    }

    private boolean hasUnmappedColumn(ListMultimap<Integer, ParquetField> columns, long sizeBytes) {
        Set<Integer> mappedLeaves = columns.values().stream()
                .filter(ParquetField.Primitive.class::isInstance)
                .flatMap(column -> column.getLeafIndexes().boxed())
                .collect(Collectors.toSet());
        return footer.schema()
                .getLeafIndexes()
                .filter(leaf -> !mappedLeaves.contains(leaf))
                .anyMatch(leaf -> sizeBytes == 0
                        || sizeBytes
                                == footer.rowGroups().stream()
                                        .mapToLong(group ->
                                                group.chunks().get(leaf).sizeBytes())
                                        .sum());
    }
}
