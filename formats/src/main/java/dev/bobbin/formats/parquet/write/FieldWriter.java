package dev.bobbin.formats.parquet.write;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.vector.Vector;

/** Decomposes the values of one field into the values of its leaf columns. */
sealed interface FieldWriter permits GroupWriter, LeafWriter {
    void write(Vector vector, Entries entries);

    /** Returns the definition level of a NULL in {@code field}, whose other values have {@code definitionLevel}. */
    static int getNullLevel(FieldDefinition field, int definitionLevel) {
        if (field.required()) {
            throw new BobbinException(
                    StandardErrorCode.CONSTRAINT_VIOLATION,
                    "NULL value not allowed for NOT NULL column: " + field.name());
        }
        return definitionLevel - 1;
    }
}
