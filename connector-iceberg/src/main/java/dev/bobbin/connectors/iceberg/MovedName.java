package dev.bobbin.connectors.iceberg;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;

/**
 * A name that a table's name mapping gives to the field {@code mappedFieldId}, and that a change of the schema has given to the field
 * {@code fieldId}. It means the latter in files with a higher sequence number than {@code lastSequenceNumber}.
 *
 * @param lastUndatedNumber the files above {@code lastSequenceNumber} and up to this number may also precede the move, since the
 *     snapshots that would date it have expired
 */
public record MovedName(int mappedFieldId, int fieldId, String name, long lastSequenceNumber, long lastUndatedNumber) {
    public static MovedName of(int mappedFieldId, int fieldId, String name, long lastSequenceNumber) {
        return new MovedName(mappedFieldId, fieldId, name, lastSequenceNumber, lastSequenceNumber);
    }

    static MovedName parseText(String text) {
        List<String> parts = Splitter.on(',').limit(4).splitToList(text);
        List<String> numbers = Splitter.on(':').splitToList(parts.get(2));
        return new MovedName(
                Integer.parseInt(parts.get(0)),
                Integer.parseInt(parts.get(1)),
                parts.get(3),
                Long.parseLong(numbers.getFirst()),
                Long.parseLong(numbers.getLast()));
    }

    String formatText() {
        return mappedFieldId + "," + fieldId + "," + lastSequenceNumber + ":" + lastUndatedNumber + "," + name;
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
     * Returns the moves with which another engine has given the name back to {@code mappedFieldId}, if it has. That leaves the mapping
     * unchanged, so only the schemas of the table and its snapshots show it. It lies between the last snapshot in which {@code fieldId}
     * has the name and the next one that has not expired.
     *
     * @param groupNumbers see {@link NameHistory#parseSequenceNumbers}
     * @param expiredGroupNumber that of the expired snapshots of format version 1, whose order is unknown
     */
    List<MovedName> findReversal(TableMetadata table, Map<Long, Long> groupNumbers, OptionalLong expiredGroupNumber) {
        if (!mayBeReverted(table.schema())) {
            return List.of();
        }
        NavigableMap<Long, Schema> schemas = new TreeMap<>();
        for (Snapshot snapshot : table.snapshots()) {
            Schema schema = table.schemasById().get(snapshot.schemaId());
            if (schema != null && (snapshot.sequenceNumber() > 0 || hasAddedFiles(snapshot))) {
                schemas.put(groupNumbers.getOrDefault(snapshot.snapshotId(), snapshot.sequenceNumber()), schema);
            }
        }
        long lastMovedNumber = Maps.filterValues(schemas, schema -> hasName(schema, fieldId)).keySet().stream()
                .reduce(lastSequenceNumber, Math::max);
        NavigableMap<Long, Schema> laterSchemas = schemas.tailMap(lastMovedNumber, false);
        if (!hasName(table.schema(), mappedFieldId)
                && laterSchemas.values().stream().noneMatch(schema -> hasName(schema, mappedFieldId))) {
            return List.of();
        }
        List<MovedName> moves = new ArrayList<>();
        if (expiredGroupNumber.isPresent() && expiredGroupNumber.getAsLong() > lastSequenceNumber) {
            long number = expiredGroupNumber.getAsLong();
            moves.add(new MovedName(mappedFieldId, mappedFieldId, name, number - 1, number));
            moves.add(of(mappedFieldId, fieldId, name, number));
            lastMovedNumber = Math.max(lastMovedNumber, number);
        }
        // In format version 1, the table's last sequence number is that of future files too.
        long lastNumber = table.formatVersion() == 1 ? lastMovedNumber : table.lastSequenceNumber();
        moves.add(new MovedName(
                mappedFieldId,
                mappedFieldId,
                name,
                lastMovedNumber,
                laterSchemas.isEmpty() ? lastNumber : laterSchemas.firstKey() - 1));
        return moves;
    }

    /** Returns whether the name has left {@code fieldId}, after which it can return to {@code mappedFieldId} without a record. */
    private boolean mayBeReverted(Schema schema) {
        return differsFromMapping() && !hasName(schema, fieldId);
    }

    /** Returns whether {@code schema} and {@code mapping} still have the name where this move left it. */
    boolean isInEffect(Schema schema, NameMapping mapping) {
        MappedField mapped = mapping.find(mappedFieldId);
        return hasName(schema, fieldId) && mapped != null && mapped.names().contains(name);
    }

    boolean hasName(Schema schema, int id) {
        Types.NestedField field = schema.findField(id);
        return field != null && matchesName(field.name());
    }

    boolean hasTarget(ImportedName target) {
        return fieldId == target.fieldId() && matchesName(target.lowerCaseName());
    }

    boolean matchesName(String otherName) {
        return otherName.toLowerCase(Locale.ROOT).equals(name.toLowerCase(Locale.ROOT));
    }

    /** In format version 1, any other snapshot may precede the move without being in a stored group. */
    static boolean hasAddedFiles(Snapshot snapshot) {
        return snapshot.summary() != null
                && PropertyUtil.propertyAsLong(snapshot.summary(), SnapshotSummary.ADDED_FILES_PROP, 0) > 0;
    }
}
