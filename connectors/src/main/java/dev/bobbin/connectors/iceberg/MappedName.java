package dev.bobbin.connectors.iceberg;

import com.google.common.base.Splitter;
import java.util.LinkedHashSet;
import java.util.List;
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

    /** Returns {@code mapping} without {@code excludedNames}. */
    public static MappedFields removeNames(MappedFields mapping, List<MappedName> excludedNames) {
        return MappedFields.of(mapping.fields().stream()
                .map(field -> {
                    Set<String> names = new LinkedHashSet<>(field.names());
                    excludedNames.stream()
                            .filter(excluded -> field.id() != null && field.id() == excluded.fieldId())
                            .forEach(excluded -> names.remove(excluded.name()));
                    return MappedField.of(
                            field.id(),
                            names,
                            field.nestedMapping() == null ? null : removeNames(field.nestedMapping(), excludedNames));
                })
                .toList());
    }

    public void addProperty(TableMetadata table, Map<String, String> properties) {
        properties.put(getPropertyPrefix(table) + fieldId + "." + name, String.valueOf(lastSequenceNumber));
    }

    /** Other engines copy properties to a new table, which has its own sequence numbers. */
    private static String getPropertyPrefix(TableMetadata table) {
        return "bobbin.mapped-name." + table.uuid() + ".";
    }
}
