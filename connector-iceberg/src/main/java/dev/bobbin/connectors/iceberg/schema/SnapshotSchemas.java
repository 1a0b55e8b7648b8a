package dev.bobbin.connectors.iceberg.schema;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;

/** Compares the schema with which a snapshot was written with another one. A replacement can keep a field's ID and change its type. */
public final class SnapshotSchemas {
    /** The ID of the schema of the last replacement that was checked against the table's branches. */
    static final String CHECKED_SCHEMA_PROPERTY = "bobbin.branches-fit-schema";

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

    static boolean isReadable(Type written, Type current) {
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

    /** Returns the names of {@code written} that a new field has in {@code current}. */
    public static List<String> listReusedNames(Schema written, Schema current) {
        return TypeUtil.indexByName(written.asStruct()).entrySet().stream()
                .filter(field ->
                        current.findField(field.getValue()) == null && current.findField(field.getKey()) != null)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /**
     * Describes a field of {@code current} that would not show the values that its name has in rows of {@code written}. A new field of the
     * same type was dropped and added, since a replacement would have kept it.
     */
    static Optional<String> findReplacedField(Schema written, Schema current) {
        return findRetypedField(written, current)
                .or(() -> listReusedNames(written, current).stream()
                        .filter(name -> !written.findType(name).equals(current.findType(name)))
                        .map(name -> "column '%s' had the type %s, and was replaced by one of type %s"
                                .formatted(name, written.findType(name), current.findType(name)))
                        .findFirst())
                .or(() -> findNullableField(written, current));
    }

    /**
     * Describes why the table's schema does not fit the rows that {@code head} has from before the table's last replacement. A
     * replacement starts the history of the main branch anew.
     */
    public static Optional<String> findReplacementConflict(TableMetadata table, Snapshot head) {
        Snapshot root = table.currentSnapshot() == null
                ? null
                : SnapshotUtil.oldestAncestorOf(table.currentSnapshot().snapshotId(), table::snapshot);
        if (root == null
                || root.parentId() != null
                || String.valueOf(root.schemaId()).equals(table.properties().get(CHECKED_SCHEMA_PROPERTY))) {
            return Optional.empty();
        }
        return Streams.stream(SnapshotUtil.ancestorsOf(head.snapshotId(), table::snapshot))
                .takeWhile(snapshot -> snapshot.snapshotId() != root.snapshotId())
                .filter(snapshot -> snapshot.sequenceNumber() < root.sequenceNumber()
                        || (root.sequenceNumber() == 0 && snapshot.timestampMillis() <= root.timestampMillis()))
                .findFirst()
                .map(snapshot -> getWriteSchema(table, snapshot))
                .filter(written ->
                        findReplacedField(written, getWriteSchema(table, root)).isPresent())
                .flatMap(written -> findReplacedField(written, table.schema()));
    }
}
