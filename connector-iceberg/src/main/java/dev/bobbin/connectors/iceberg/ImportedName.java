package dev.bobbin.connectors.iceberg;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.TypeUtil;

/**
 * The field that had a reused name in the table's schema when a file was imported.
 *
 * @param parentId the enclosing field, or {@link #ROOT_ID} for a top-level column
 */
public record ImportedName(int parentId, String lowerCaseName, int fieldId) {
    static final int ROOT_ID = -1;

    /** Returns the names of all fields of {@code schema}, by field ID. */
    static List<ImportedName> listAll(Schema schema) {
        Map<Integer, Integer> parentIds = TypeUtil.indexParents(schema.asStruct());
        return TypeUtil.indexById(schema.asStruct()).values().stream()
                .map(field -> new ImportedName(
                        parentIds.getOrDefault(field.fieldId(), ROOT_ID),
                        field.name().toLowerCase(Locale.ROOT),
                        field.fieldId()))
                .sorted(Comparator.comparingInt(ImportedName::fieldId))
                .toList();
    }

    /** Returns the names of {@code earlier} that have left their fields in {@code current}, each with its other field in {@code mapping}. */
    public static Map<ImportedName, Integer> findRemappedNames(Schema earlier, Schema current, NameMapping mapping) {
        Set<ImportedName> currentNames = Set.copyOf(listAll(current));
        Map<ImportedName, Integer> mappedIds = new LinkedHashMap<>();
        for (ImportedName name : listAll(earlier)) {
            MappedField parent = name.parentId == ROOT_ID
                    ? MappedField.of(ROOT_ID, "", mapping.asMappedFields())
                    : mapping.find(name.parentId);
            if (parent != null && parent.nestedMapping() != null && !currentNames.contains(name)) {
                parent.nestedMapping().fields().stream()
                        .filter(field -> field.id() != null && field.id() != name.fieldId && name.isNameOf(field))
                        .forEach(field -> mappedIds.put(name, field.id()));
            }
        }
        return mappedIds;
    }

    boolean isNameOf(MappedField field) {
        return field.names().stream()
                .anyMatch(alias -> alias.toLowerCase(Locale.ROOT).equals(lowerCaseName));
    }

    /** Returns what identifies the name, whichever field has it. */
    Map.Entry<Integer, String> getKey() {
        return Map.entry(parentId, lowerCaseName);
    }
}
