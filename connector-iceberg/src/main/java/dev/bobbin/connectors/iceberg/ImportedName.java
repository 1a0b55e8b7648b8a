package dev.bobbin.connectors.iceberg;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.iceberg.Schema;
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

    /** Returns what identifies the name, whichever field has it. */
    Map.Entry<Integer, String> getKey() {
        return Map.entry(parentId, lowerCaseName);
    }
}
