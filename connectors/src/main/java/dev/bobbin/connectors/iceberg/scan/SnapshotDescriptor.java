package dev.bobbin.connectors.iceberg.scan;

import dev.bobbin.connectors.HiddenColumns;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.NameHistory;
import dev.bobbin.connectors.iceberg.RowLineage;
import dev.bobbin.connectors.parquet.ParquetFooter;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a table's handle: all that a worker needs to know of a snapshot, so that workers never contact the catalog.
 *
 * @param snapshotJson null if the table has no snapshot
 * @param schemaJson the schema with which the snapshot is read
 * @param otherFieldsJson the primitive fields that only other schemas have, which partitions and equality deletes may use
 */
public record SnapshotDescriptor(
        @Nullable String snapshotJson,
        String schemaJson,
        String otherFieldsJson,
        List<String> specJsons,
        @Nullable String nameMappingJson,
        NameHistory nameHistory) {
    public static SnapshotDescriptor ofCurrent(TableMetadata table) {
        return of(table, table.currentSnapshot(), table.schema());
    }

    public static SnapshotDescriptor of(TableMetadata table, @Nullable Snapshot snapshot, Schema schema) {
        Map<Integer, Types.NestedField> otherFields = new TreeMap<>();
        // The last definition of a field has the widest type.
        for (Schema other : new TreeMap<>(table.schemasById()).values()) {
            TypeUtil.indexById(other.asStruct()).forEach((id, field) -> {
                if (field.type().isPrimitiveType() && schema.findField(id) == null) {
                    otherFields.put(id, ManifestScanner.createField(id, field.type()));
                }
            });
        }
        Set<Integer> usableIds = new HashSet<>();
        table.schemas().forEach(other -> other.columns().forEach(field -> usableIds.add(field.fieldId())));
        table.specs().forEach(spec -> spec.fields().forEach(field -> usableIds.add(field.sourceId())));
        otherFields.keySet().retainAll(usableIds);
        return new SnapshotDescriptor(
                snapshot == null ? null : SnapshotParser.toJson(snapshot, false),
                SchemaParser.toJson(schema),
                SchemaParser.toJson(new Schema(List.copyOf(otherFields.values()))),
                table.specs().stream().map(PartitionSpecParser::toJson).toList(),
                table.properties().get(TableProperties.DEFAULT_NAME_MAPPING),
                NameHistory.of(table));
    }

    public Schema getSchema() {
        // The parser caches its results.
        return SchemaParser.fromJson(schemaJson);
    }

    public Types.NestedField getField(Column column) {
        Types.NestedField field = IcebergTypes.getField(getSchema().asStruct(), column);
        return field != null
                ? field
                : Types.NestedField.from(getMetadataField(column))
                        .withName(column.name())
                        .build();
    }

    private static Types.NestedField getMetadataField(Column hidden) {
        if (HiddenColumns.LINEAGE.contains(hidden)) {
            return RowLineage.FIELDS.get(HiddenColumns.LINEAGE.indexOf(hidden));
        }
        return hidden.equals(HiddenColumns.PATH) ? MetadataColumns.FILE_PATH : MetadataColumns.ROW_POSITION;
    }

    Types.NestedField getEqualityField(int id) {
        return Stream.of(getSchema(), SchemaParser.fromJson(otherFieldsJson))
                .map(schema -> schema.asStruct().field(id))
                .filter(field -> field != null && field.type().isPrimitiveType())
                .findFirst()
                .orElseThrow(() -> IcebergTypes.createUnsupportedError("equality deletes on nested fields"));
    }

    FieldBinder createBinder(ParquetFooter footer, IntFunction<Optional<Value>> partitionValues, IcebergSplit split) {
        return new FieldBinder(
                footer.schema(),
                nameMappingJson == null
                        ? null
                        : nameHistory.adjustMapping(
                                NameMappingParser.fromJson(nameMappingJson).asMappedFields(),
                                getSchema(),
                                split.sequenceNumber()),
                partitionValues,
                split.lineage());
    }
}
