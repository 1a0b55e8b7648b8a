package dev.bobbin.connectors.iceberg;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;

/**
 * A name that a change of the schema has added to a table's name mapping. A file that was imported earlier can have an unrelated
 * column of that name, so the name applies only to files with a higher sequence number than {@code lastSequenceNumber}.
 */
public record MappedName(int fieldId, String name, long lastSequenceNumber) {
    public static List<MappedName> listAll(TableMetadata table) {
        String prefix = getPropertyPrefix(table);
        return new TreeMap<>(table.properties())
                .entrySet().stream()
                        .filter(property -> property.getKey().startsWith(prefix))
                        .map(property -> {
                            List<String> parts = Splitter.on('.')
                                    .limit(2)
                                    .splitToList(property.getKey().substring(prefix.length()));
                            return new MappedName(
                                    Integer.parseInt(parts.getFirst()),
                                    parts.getLast(),
                                    Long.parseLong(property.getValue()));
                        })
                        .toList();
    }

    /** Returns {@code mapping} without {@code excludedNames}, in any spelling that an import has added. */
    public static MappedFields removeNames(MappedFields mapping, List<MappedName> excludedNames) {
        return MappedFields.of(mapping.fields().stream()
                .map(field -> {
                    Set<String> names = new LinkedHashSet<>(field.names());
                    excludedNames.stream()
                            .filter(excluded -> field.id() != null && field.id() == excluded.fieldId())
                            .forEach(excluded -> names.removeIf(excluded.name()::equalsIgnoreCase));
                    return MappedField.of(
                            field.id(),
                            names,
                            field.nestedMapping() == null ? null : removeNames(field.nestedMapping(), excludedNames));
                })
                .toList());
    }

    /**
     * Returns {@code changed}, a successor of {@code base} without a name mapping, with a record of each name that it reuses. The record
     * applies to all files, and shows that a later mapping never gave the name to its earlier fields.
     */
    public static TableMetadata recordUnmappedReuse(TableMetadata base, TableMetadata changed) {
        Set<ImportedName> previousNames = Set.copyOf(ImportedName.listAll(base.schema()));
        Map<Map.Entry<Integer, String>, ImportedName> newNames = new HashMap<>();
        ImportedName.listAll(changed.schema()).stream()
                .filter(name -> !previousNames.contains(name))
                .forEach(name -> newNames.put(name.getKey(), name));
        Map<String, String> properties = new HashMap<>();
        Map<String, String> supersededProperties = new HashMap<>();
        base.schemas().stream()
                .flatMap(schema -> ImportedName.listAll(schema).stream())
                .forEach(earlier -> {
                    ImportedName name = newNames.get(earlier.getKey());
                    if (name != null && !name.equals(earlier)) {
                        new MappedName(name.fieldId(), name.lowerCaseName(), Long.MIN_VALUE)
                                .addProperty(base, properties);
                        new MappedName(earlier.fieldId(), name.lowerCaseName(), Long.MIN_VALUE)
                                .addProperty(base, supersededProperties);
                    }
                });
        supersededProperties.entrySet().retainAll(changed.properties().entrySet());
        return properties.isEmpty()
                ? changed
                : TableMetadata.buildFrom(changed)
                        .removeProperties(supersededProperties.keySet())
                        .setProperties(properties)
                        .build();
    }

    boolean hasTarget(ImportedName target) {
        return fieldId == target.fieldId() && name.toLowerCase(Locale.ROOT).equals(target.lowerCaseName());
    }

    public void addProperty(TableMetadata table, Map<String, String> properties) {
        properties.put(getPropertyPrefix(table) + fieldId + "." + name, String.valueOf(lastSequenceNumber));
    }

    /** Other engines copy properties to a new table, which has its own sequence numbers. */
    private static String getPropertyPrefix(TableMetadata table) {
        return "bobbin.mapped-name." + table.uuid() + ".";
    }
}
