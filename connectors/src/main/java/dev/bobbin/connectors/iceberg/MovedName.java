package dev.bobbin.connectors.iceberg;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;

/**
 * A name that a table's name mapping gives to the field {@code mappedFieldId}, and that a change of the schema has given to the field
 * {@code fieldId}. It means the latter in files with a higher sequence number than {@code lastSequenceNumber}.
 */
public record MovedName(int mappedFieldId, int fieldId, String name, long lastSequenceNumber) {
    static MovedName parseText(String text) {
        List<String> parts = Splitter.on(',').limit(4).splitToList(text);
        return new MovedName(
                Integer.parseInt(parts.get(0)),
                Integer.parseInt(parts.get(1)),
                parts.get(3),
                Long.parseLong(parts.get(2)));
    }

    String formatText() {
        return mappedFieldId + "," + fieldId + "," + lastSequenceNumber + "," + name;
    }

    /** Returns the last of {@code moves}, which are oldest first, for each mapped name. */
    static List<MovedName> selectLastMoves(List<MovedName> moves) {
        Map<Map.Entry<Integer, String>, MovedName> lastMoves = new LinkedHashMap<>();
        moves.forEach(move -> lastMoves.put(Map.entry(move.mappedFieldId, move.name), move));
        return List.copyOf(lastMoves.values());
    }

    boolean differsFromMapping() {
        return fieldId != mappedFieldId;
    }

    /**
     * Returns the move with which another engine has given the name back to {@code mappedFieldId}. That leaves the mapping unchanged, so
     * only the schemas of the table and its snapshots show it. It follows the last snapshot in which {@code fieldId} has the name.
     *
     * @param groupNumbers see {@link NameHistory#parseSequenceNumbers}
     */
    Optional<MovedName> findReversal(TableMetadata table, Map<Long, Long> groupNumbers) {
        if (!differsFromMapping() || hasName(table.schema(), fieldId)) {
            return Optional.empty();
        }
        long lastMovedNumber = lastSequenceNumber;
        long lastRevertedNumber = hasName(table.schema(), mappedFieldId) ? Long.MAX_VALUE : Long.MIN_VALUE;
        for (Snapshot snapshot : table.snapshots()) {
            Schema schema = table.schemasById().get(snapshot.schemaId());
            if (schema == null || !hasAddedFiles(snapshot)) {
                continue;
            }
            long number = groupNumbers.getOrDefault(snapshot.snapshotId(), snapshot.sequenceNumber());
            if (hasName(schema, mappedFieldId)) {
                lastRevertedNumber = Math.max(lastRevertedNumber, number);
            } else if (hasName(schema, fieldId)) {
                lastMovedNumber = Math.max(lastMovedNumber, number);
            }
        }
        return lastRevertedNumber > lastMovedNumber
                ? Optional.of(new MovedName(mappedFieldId, mappedFieldId, name, lastMovedNumber))
                : Optional.empty();
    }

    private boolean hasName(Schema schema, int id) {
        Types.NestedField field = schema.findField(id);
        return field != null && field.name().toLowerCase(Locale.ROOT).equals(name.toLowerCase(Locale.ROOT));
    }

    /** In format version 1, any other snapshot may precede the move without being in a stored group. */
    private static boolean hasAddedFiles(Snapshot snapshot) {
        return snapshot.summary() != null
                && PropertyUtil.propertyAsLong(snapshot.summary(), SnapshotSummary.ADDED_FILES_PROP, 0) > 0;
    }

    /**
     * Gives each name to the field of its last move. A move is void once another engine has moved the name in the mapping itself.
     *
     * @param moves oldest first
     */
    static MappedFields moveNames(MappedFields mapping, List<MovedName> moves, Schema schema) {
        if (moves.isEmpty()) {
            return mapping;
        }
        List<MappedField> fields =
                mapping.fields().stream().filter(field -> field.id() != null).toList();
        ListMultimap<Integer, String> names = ArrayListMultimap.create();
        for (MappedField field : fields) {
            for (String name : field.names()) {
                names.put(
                        moves.reversed().stream()
                                .filter(move -> move.mappedFieldId() == field.id()
                                        && move.name().equals(name))
                                .map(MovedName::fieldId)
                                .findFirst()
                                .orElse(field.id()),
                        name);
            }
        }
        List<MappedField> movedFields = new ArrayList<>();
        for (MappedField field : fields) {
            movedFields.add(MappedField.of(
                    field.id(),
                    names.removeAll(field.id()),
                    field.nestedMapping() == null ? null : moveNames(field.nestedMapping(), moves, schema)));
        }
        // A field that has only moved names has none in the stored mapping, and PyIceberg removes such entries.
        for (MovedName move : moves) {
            Types.NestedField field = schema.findField(move.fieldId());
            if (field != null
                    && mapping.field(move.mappedFieldId()) != null
                    && mapping.field(move.fieldId()) == null
                    && fields.stream()
                            .flatMap(sibling -> sibling.names().stream())
                            .noneMatch(field.name()::equalsIgnoreCase)) {
                names.put(move.fieldId(), field.name());
            }
        }
        for (int id : names.keySet()) {
            Types.NestedField field = schema.findField(id);
            if (field != null) {
                movedFields.add(MappedField.of(
                        id,
                        names.get(id),
                        MappingUtil.create(new Schema(field)).find(id).nestedMapping()));
            }
        }
        return MappedFields.of(movedFields);
    }
}
