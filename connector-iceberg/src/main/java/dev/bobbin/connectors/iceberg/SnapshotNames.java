package dev.bobbin.connectors.iceberg;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;

/**
 * The fields that had the reused names in the schema of {@code snapshotIds}. It dates files whose manifests were rewritten.
 *
 * @param movedNames see {@link NameHistory#listNamesAtImport}
 * @param reusedNames see {@link ReusedNames#listNamesAtImport}
 */
public record SnapshotNames(List<Long> snapshotIds, List<ImportedName> movedNames, List<ImportedName> reusedNames) {
    public static SnapshotNames of(List<Long> snapshotIds, Schema schema, NameHistory history, ReusedNames reused) {
        return new SnapshotNames(
                List.copyOf(snapshotIds), history.listNamesAtImport(schema), reused.listNamesAtImport(schema));
    }

    /** It is empty while each reuse is a move that is in effect, so that the plans of such a table do not grow with its snapshots. */
    public static List<SnapshotNames> listAll(TableMetadata table, NameHistory history, ReusedNames reused) {
        String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        if (json == null || (history.movedNames().isEmpty() && reused.isEmpty())) {
            return List.of();
        }
        NameMapping mapping = NameMappingParser.fromJson(json);
        if (reused.findUnrecordedNames(history, Long.MAX_VALUE).isEmpty()
                && history.movedNames().stream()
                        .filter(MovedName::differsFromMapping)
                        .allMatch(move -> move.isInEffect(table.schema(), mapping))) {
            return List.of();
        }
        ListMultimap<Schema, Long> idsBySchema = LinkedListMultimap.create();
        for (Snapshot snapshot : table.snapshots()) {
            Schema schema = table.schemasById().get(snapshot.schemaId());
            if (schema != null && MovedName.hasAddedFiles(snapshot)) {
                idsBySchema.put(schema, snapshot.snapshotId());
            }
        }
        return idsBySchema.keySet().stream()
                .map(schema -> of(idsBySchema.get(schema), schema, history, reused))
                .toList();
    }
}
