package dev.bobbin.connectors.iceberg;

/**
 * The field that had a reused name in the table's schema when a file was imported.
 *
 * @param parentId the enclosing field, or {@link #ROOT_ID} for a top-level column
 */
public record ImportedName(int parentId, String lowerCaseName, int fieldId) {
    static final int ROOT_ID = -1;
}
