package dev.bobbin.connectors.iceberg.schema;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/** Keeps the table properties that name columns consistent with the table's schema. */
final class SchemaProperties {
    private static final Set<String> COLUMN_PREFIXES = Set.of(
            TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX,
            TableProperties.PARQUET_BLOOM_FILTER_COLUMN_ENABLED_PREFIX,
            TableProperties.PARQUET_BLOOM_FILTER_COLUMN_FPP_PREFIX,
            TableProperties.PARQUET_BLOOM_FILTER_COLUMN_NDV_PREFIX,
            TableProperties.PARQUET_COLUMN_STATS_ENABLED_PREFIX,
            TableProperties.PARQUET_DICT_ENCODING_ENABLED_COLUMN_PREFIX);

    private SchemaProperties() {}

    /** Returns {@code table} with the properties for its current schema, which has just replaced {@code previous}. */
    static TableMetadata updateProperties(Schema previous, TableMetadata table) {
        Schema schema = table.schema();
        if (schema.sameSchema(previous)) {
            return table;
        }
        List<String> droppedNames = new ArrayList<>();
        Map<String, String> newNames = new HashMap<>();
        previous.idToName().forEach((id, name) -> {
            String newName = schema.findColumnName(id);
            if (newName != null) {
                newNames.put(name, newName);
            } else if (schema.findField(name) == null) {
                droppedNames.add(name);
            }
        });
        Map<String, String> properties = new HashMap<>(
                PropertyUtil.applySchemaChanges(table.properties(), droppedNames, newNames, COLUMN_PREFIXES));
        properties.computeIfPresent(
                TableProperties.DEFAULT_NAME_MAPPING,
                (_, json) -> NameMappingParser.toJson(NameMapping.of(
                        extendMapping(NameMappingParser.fromJson(json).asMappedFields(), schema.asStruct()))));

        Set<String> removedKeys = Set.copyOf(Sets.difference(table.properties().keySet(), properties.keySet()));
        properties.entrySet().removeAll(table.properties().entrySet());
        return TableMetadata.buildFrom(table)
                .removeProperties(removedKeys)
                .setProperties(properties)
                .build();
    }

    /**
     * Adds the names of the fields of {@code type}. A name that is already mapped keeps its field, because the files that were
     * imported under it would otherwise change their values.
     */
    private static MappedFields extendMapping(@Nullable MappedFields mapping, Type.NestedType type) {
        List<MappedField> existing = mapping == null ? List.of() : mapping.fields();
        Set<String> mappedNames = existing.stream()
                .filter(field -> field.id() != null)
                .flatMap(field -> field.names().stream())
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        Map<Integer, MappedField> fields = new LinkedHashMap<>();
        existing.stream().filter(field -> field.id() != null).forEach(field -> fields.put(field.id(), field));
        for (Types.NestedField field : type.fields()) {
            MappedField mapped = fields.get(field.fieldId());
            Set<String> names = new LinkedHashSet<>(mapped == null ? Set.of() : mapped.names());
            if (!mappedNames.contains(field.name().toLowerCase(Locale.ROOT))) {
                names.add(field.name());
            }
            if (names.isEmpty()) {
                // PyIceberg removes an entry without names, including the names of its nested fields.
                names.add("_bobbin_field_" + field.fieldId());
            }
            MappedFields children = field.type().isNestedType()
                    ? extendMapping(
                            mapped == null ? null : mapped.nestedMapping(),
                            field.type().asNestedType())
                    : null;
            fields.put(field.fieldId(), MappedField.of(field.fieldId(), names, children));
        }
        return MappedFields.of(List.copyOf(fields.values()));
    }
}
