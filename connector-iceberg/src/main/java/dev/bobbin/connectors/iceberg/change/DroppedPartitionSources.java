package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.scan.ManifestScanner;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The library binds every partition spec to the current schema. If a source column has been dropped, it stores NULL as the
 * partition value in each manifest that it writes, which separates data files from their delete files.
 */
final class DroppedPartitionSources {
    private static final String NAME_PREFIX = "_dropped_";
    private static final JsonMapper MAPPER = new JsonMapper();

    private DroppedPartitionSources() {}

    /** Returns metadata for writing manifests, whose current schema keeps its ID and also has the dropped source columns. */
    static TableMetadata restoreColumns(TableMetadata table, FileIO files) {
        Set<Integer> droppedIds = table.specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .map(PartitionField::sourceId)
                .filter(id -> table.schema().findField(id) == null)
                .collect(Collectors.toSet());
        if (droppedIds.isEmpty()) {
            return table;
        }
        JsonNode root = MAPPER.readTree(TableMetadataParser.toJson(table));
        ArrayNode columns = (ArrayNode) root.get("schemas")
                .valueStream()
                .filter(schema -> schema.get("schema-id").intValue() == table.currentSchemaId())
                .findFirst()
                .orElseThrow()
                .get("fields");
        for (Types.NestedField field : ManifestScanner.findOtherFields(SnapshotDescriptor.ofCurrent(table), files)) {
            if (droppedIds.contains(field.fieldId())) {
                columns.addObject()
                        .put("id", field.fieldId())
                        .put("name", NAME_PREFIX + field.fieldId())
                        .put("required", false)
                        .put("type", field.type().toString());
            }
        }
        // The library refuses a partition field that has the name of a column other than its source. Readers use the
        // ID.
        for (JsonNode spec : root.get("partition-specs")) {
            for (JsonNode field : spec.get("fields")) {
                if (droppedIds.contains(field.get("source-id").intValue())
                        && table.schema().findField(field.get("name").asString()) != null) {
                    ((ObjectNode) field).put("name", NAME_PREFIX + "field_" + field.get("field-id"));
                }
            }
        }
        return TableMetadataParser.fromJson(root.toString());
    }
}
