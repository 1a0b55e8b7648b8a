package dev.bobbin.connectors.iceberg.schema;

import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Compares the schema with which a snapshot was written with another one. A replacement can keep a field's ID and change its type. */
public final class SnapshotSchemas {
    private SnapshotSchemas() {}

    /** Returns the schema that {@code snapshot} was written with, or the table's current one if that is not recorded. */
    public static Schema getWriteSchema(TableMetadata table, Snapshot snapshot) {
        return snapshot.schemaId() == null
                ? table.schema()
                : table.schemasById().getOrDefault(snapshot.schemaId(), table.schema());
    }

    /** Describes a field of {@code current} that cannot decode the values and bounds of its field in {@code written}. */
    public static Optional<String> findRetypedField(Schema written, Schema current) {
        return TypeUtil.indexById(current.asStruct()).values().stream()
                .filter(field -> written.findField(field.fieldId()) != null
                        && !isReadable(written.findType(field.fieldId()), field.type()))
                .map(field -> "column '%s' had the type %s, and now has %s"
                        .formatted(
                                current.findColumnName(field.fieldId()),
                                written.findType(field.fieldId()),
                                field.type()))
                .sorted()
                .findFirst();
    }

    private static boolean isReadable(Type written, Type current) {
        return written instanceof Types.UnknownType
                || (current.isPrimitiveType()
                        ? TypeUtil.isPromotionAllowed(written, current.asPrimitiveType())
                        : written.typeId() == current.typeId());
    }

    /** Describes a required field of {@code current} that can be NULL in rows of {@code written}. */
    public static Optional<String> findNullableField(Schema written, Schema current) {
        Map<Integer, Integer> parentIds = TypeUtil.indexParents(current.asStruct());
        return TypeUtil.indexById(current.asStruct()).values().stream()
                .filter(Types.NestedField::isRequired)
                .filter(field -> {
                    Types.NestedField stored = written.findField(field.fieldId());
                    Integer parentId = parentIds.get(field.fieldId());
                    return stored != null
                            ? stored.isOptional()
                            : field.initialDefault() == null
                                    && (parentId == null || written.findField(parentId) != null);
                })
                .map(field -> "column '%s' could be NULL, and now is NOT NULL"
                        .formatted(current.findColumnName(field.fieldId())))
                .sorted()
                .findFirst();
    }
}
