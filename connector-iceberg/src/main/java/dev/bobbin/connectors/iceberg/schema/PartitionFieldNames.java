package dev.bobbin.connectors.iceberg.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Names the fields of a new partition spec. The library refuses the name of another column, and its metadata tables fail if
 * two fields in a table's history share a name. Manifests store the names in Avro's spelling, in which they must differ too.
 */
final class PartitionFieldNames {
    private static final JsonMapper MAPPER = new JsonMapper();

    private final Schema schema;
    private final List<PartitionField> earlierFields = new ArrayList<>();
    private final Set<String> usedNames = new HashSet<>();

    PartitionFieldNames(Schema schema, List<PartitionSpec> earlierSpecs) {
        this.schema = schema;
        earlierSpecs.forEach(spec -> earlierFields.addAll(spec.fields()));
        earlierFields.forEach(field -> usedNames.add(AvroSchemaUtil.makeCompatibleName(field.name())));
    }

    /**
     * Returns {@code table}, which has no pending changes, with new names for the partition fields whose names other columns take in
     * {@code newSchema}. Readers find the fields in manifests by their IDs.
     */
    static TableMetadata renameCollidingFields(TableMetadata table, Schema newSchema) {
        PartitionFieldNames names = new PartitionFieldNames(newSchema, table.specs());
        Map<String, String> newNames = new HashMap<>();
        for (PartitionField field : names.earlierFields) {
            Types.NestedField source = newSchema.findField(field.sourceId());
            Types.NestedField column = newSchema.findField(field.name());
            if (source != null && column != null && column.fieldId() != source.fieldId()) {
                newNames.computeIfAbsent(
                        field.sourceId() + "." + field.name(), _ -> names.chooseUnusedName(field.name(), source));
            }
        }
        if (newNames.isEmpty()) {
            return table;
        }
        JsonNode root = MAPPER.readTree(TableMetadataParser.toJson(table));
        for (JsonNode field : root.get("partition-specs").findParents("source-id")) {
            String name = field.get("name").asString();
            ((ObjectNode) field)
                    .put("name", newNames.getOrDefault(field.get("source-id").intValue() + "." + name, name));
        }
        return TableMetadataParser.fromJson(table.metadataFileLocation(), root.toString());
    }

    /**
     * Returns the name that the field had in an earlier spec, or else its column's with {@code suffix}, and with a number if that is
     * taken.
     *
     * @param transform as the library spells it, such as {@code bucket[16]}
     */
    String chooseName(String column, String transform, String suffix) {
        Types.NestedField source = schema.caseInsensitiveFindField(column);
        checkArgument(source != null, "Cannot find source column: %s", column);
        for (PartitionField field : earlierFields.reversed()) {
            if (field.sourceId() == source.fieldId()
                    && field.transform().toString().equals(transform)
                    && !namesOtherColumn(field.name(), source)) {
                return field.name();
            }
        }
        return chooseUnusedName(schema.findColumnName(source.fieldId()) + suffix, source);
    }

    private String chooseUnusedName(String preferredName, Types.NestedField source) {
        String name = preferredName;
        for (int number = 2;
                namesOtherColumn(name, source) || !usedNames.add(AvroSchemaUtil.makeCompatibleName(name));
                number++) {
            name = preferredName + "_" + number;
        }
        return name;
    }

    private boolean namesOtherColumn(String name, Types.NestedField source) {
        Types.NestedField column = schema.caseInsensitiveFindField(name);
        return column != null && column.fieldId() != source.fieldId();
    }
}
