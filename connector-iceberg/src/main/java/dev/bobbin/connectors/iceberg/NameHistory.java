package dev.bobbin.connectors.iceberg;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;

/**
 * How the meaning of a table's name mapping has changed with its schema, so that each imported file is read by the names that the
 * columns had at its import. It is stored in table properties.
 *
 * <p>All files of format version 1 have the sequence number 0. There, a change records the IDs of the snapshots that have added the
 * files so far as a group, and the files of each group get a negative sequence number of their own.
 *
 * @param movedNames oldest first
 * @param snapshotGroups oldest first; each has snapshot IDs in base 36, separated by commas
 */
public record NameHistory(List<MappedName> addedNames, List<MovedName> movedNames, List<String> snapshotGroups) {
    private static final String MOVED_NAME_PREFIX = "bobbin.moved-name.";
    private static final String SNAPSHOT_GROUP_PREFIX = "bobbin.snapshot-group.";
    private static final long FIRST_GROUP_NUMBER = Integer.MIN_VALUE;

    /** In a group, it stands for all snapshots that are in no other group. It is never stored. */
    private static final long OTHER_SNAPSHOTS_ID = Long.MIN_VALUE;

    /** Returns the stored history, followed by the moves that other engines have reverted since. It reads no file. */
    public static NameHistory of(TableMetadata table) {
        return addReversals(table, () -> Set.of(OTHER_SNAPSHOTS_ID));
    }

    /** Returns the history of {@link #of} in the form that can be stored, which has the IDs of the expired snapshots. */
    public static NameHistory readStorableHistory(TableMetadata table, Supplier<Set<Long>> addingSnapshotIds) {
        NameHistory stored = parseProperties(table);
        return of(table).equals(stored) ? stored : addReversals(table, addingSnapshotIds);
    }

    private static NameHistory addReversals(TableMetadata table, Supplier<Set<Long>> addingSnapshotIds) {
        NameHistory stored = parseProperties(table);
        if (stored.movedNames.isEmpty()) {
            return stored;
        }
        List<MovedName> lastMoves = MovedName.selectLastMoves(stored.movedNames);
        Set<Long> expiredIds = new HashSet<>();
        if (lastMoves.stream().anyMatch(move -> move.lastSequenceNumber() < 0)) {
            expiredIds.addAll(Sets.difference(
                    addingSnapshotIds.get(), stored.parseSequenceNumbers().keySet()));
            expiredIds.removeIf(id -> table.snapshot(id) != null);
        }
        NameHistory grouped = stored.groupRecentSnapshots(table, expiredIds);
        Map<Long, Long> groupNumbers = grouped.parseSequenceNumbers();
        OptionalLong expiredGroupNumber = expiredIds.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(FIRST_GROUP_NUMBER + stored.snapshotGroups.size());
        List<MovedName> moves = new ArrayList<>(stored.movedNames);
        lastMoves.forEach(move -> moves.addAll(move.findReversal(table, groupNumbers, expiredGroupNumber)));
        return moves.equals(stored.movedNames)
                ? stored
                : new NameHistory(stored.addedNames, List.copyOf(moves), grouped.snapshotGroups);
    }

    /** Adds a group of {@code expiredIds}, and one for each run of ungrouped snapshots of format version 1 that have the same schema. */
    private NameHistory groupRecentSnapshots(TableMetadata table, Set<Long> expiredIds) {
        Set<Long> groupedIds = parseSequenceNumbers().keySet();
        List<Set<Long>> groups = new ArrayList<>();
        Integer schemaId = null;
        for (Snapshot snapshot : table.snapshots()) {
            if (snapshot.sequenceNumber() == 0 && !groupedIds.contains(snapshot.snapshotId())) {
                if (groups.isEmpty() || !Objects.equals(schemaId, snapshot.schemaId())) {
                    groups.add(new HashSet<>());
                    schemaId = snapshot.schemaId();
                }
                groups.getLast().add(snapshot.snapshotId());
            }
        }
        if (!expiredIds.isEmpty()) {
            groups.addFirst(expiredIds);
        }
        return new NameHistory(
                addedNames,
                movedNames,
                Stream.concat(snapshotGroups.stream(), groups.stream().map(NameHistory::formatGroup))
                        .toList());
    }

    private static String formatGroup(Set<Long> snapshotIds) {
        return snapshotIds.stream()
                .sorted()
                .map(id -> Long.toString(id, Character.MAX_RADIX))
                .collect(Collectors.joining(","));
    }

    private static NameHistory parseProperties(TableMetadata table) {
        return new NameHistory(
                MappedName.listAll(table),
                listValues(table, MOVED_NAME_PREFIX).stream()
                        .map(MovedName::parseText)
                        .toList(),
                listValues(table, SNAPSHOT_GROUP_PREFIX));
    }

    /** Returns whether a name was reused before the import of a file that has {@code sequenceNumber}. */
    public boolean needsImportSchema(long sequenceNumber) {
        return selectMovesBefore(sequenceNumber).stream().anyMatch(MovedName::differsFromMapping);
    }

    /** Returns the fields that have the reused names in {@code importSchema}. */
    public List<ImportedName> listNamesAtImport(Schema importSchema) {
        return ImportedName.listAll(importSchema).stream()
                .filter(name -> movedNames.stream()
                        .anyMatch(move -> move.differsFromMapping() && move.matchesName(name.lowerCaseName())))
                .toList();
    }

    /** Returns the fields whose metrics an importer may have stored under {@code fieldId} for a file that has {@code sequenceNumber}. */
    public Set<Integer> findMeasuredFieldIds(int fieldId, long sequenceNumber) {
        List<MovedName> datedMoves = selectMovesBefore(sequenceNumber).stream()
                .filter(move -> move.mappedFieldId() == fieldId)
                .filter(move -> sequenceNumber > move.lastUndatedNumber())
                .toList();
        Set<Integer> ids = new HashSet<>(Set.of(fieldId));
        MovedName.selectLastMoves(datedMoves).forEach(move -> ids.add(move.fieldId()));
        return ids;
    }

    /**
     * Repeats the moves that the change from {@code previous} to {@code changed} ends, which shows that they were in effect until then.
     * Without that record, another engine may have given the name back to its mapped field for a while.
     */
    public List<MovedName> confirmEndingMoves(
            Schema previous, Schema changed, NameMapping mapping, Supplier<Long> lastSequenceNumber) {
        return MovedName.selectLastMoves(movedNames).stream()
                .filter(move -> move.differsFromMapping()
                        && move.isInEffect(previous, mapping)
                        && !move.hasName(changed, move.fieldId()))
                .map(move -> MovedName.of(move.mappedFieldId(), move.fieldId(), move.name(), lastSequenceNumber.get()))
                .toList();
    }

    /**
     * Returns the mapping for a file that has {@code sequenceNumber}, or several if the field of a name is uncertain.
     *
     * @param namesAtImport from {@link #listNamesAtImport}, or empty if the schema at the import is unknown
     */
    public List<MappedFields> listMappings(
            MappedFields mapping, Schema schema, long sequenceNumber, List<ImportedName> namesAtImport) {
        List<MappedName> laterNames = addedNames.stream()
                .filter(name -> sequenceNumber <= name.lastSequenceNumber())
                .toList();
        List<MappedFields> mappings = movedNames.isEmpty() && namesAtImport.isEmpty()
                ? List.of(mapping)
                : new FileNameResolver(movedNames, schema, sequenceNumber, namesAtImport).listMappings(mapping);
        return mappings.stream()
                .map(moved -> MappedName.removeNames(moved, laterNames))
                .toList();
    }

    /**
     * Returns the IDs of the fields whose bounds and counts in a manifest may be those of another column. An engine that imports a
     * file assigns them by the stored mapping, in which no name moves.
     */
    public Set<Integer> getIdsWithUnreliableMetrics() {
        return movedNames.stream()
                .filter(MovedName::differsFromMapping)
                .map(MovedName::mappedFieldId)
                .collect(Collectors.toSet());
    }

    /**
     * Returns the IDs of the fields whose metrics for one file may be another column's, or be stored under another field. A move does
     * not affect a file that precedes it, or that has metrics under the name's new field which cannot be another column's.
     *
     * @param idsWithMetrics the fields for which the file's manifest entry has a value count
     */
    public Set<Integer> getIdsWithUnreliableMetrics(long sequenceNumber, Set<Integer> idsWithMetrics) {
        Set<Integer> reliableIds = Sets.difference(idsWithMetrics, getIdsWithUnreliableMetrics());
        return MovedName.selectLastMoves(selectMovesBefore(sequenceNumber)).stream()
                .filter(move -> sequenceNumber <= move.lastUndatedNumber()
                        || (move.differsFromMapping() && !reliableIds.contains(move.fieldId())))
                .flatMap(move -> Stream.of(move.mappedFieldId(), move.fieldId()))
                .collect(Collectors.toSet());
    }

    /** Returns a function from the ID of a snapshot of format version 1 to the sequence number of the files that it has added. */
    public LongUnaryOperator createSequenceNumberLookup() {
        Map<Long, Long> numbers = parseSequenceNumbers();
        return snapshotId -> numbers.getOrDefault(snapshotId, numbers.getOrDefault(OTHER_SNAPSHOTS_ID, 0L));
    }

    /** Returns the sequence number of the files that each snapshot of a group has added. */
    Map<Long, Long> parseSequenceNumbers() {
        Map<Long, Long> numbers = new HashMap<>();
        for (int index = 0; index < snapshotGroups.size(); index++) {
            for (String id : Splitter.on(',').omitEmptyStrings().split(snapshotGroups.get(index))) {
                numbers.put(Long.parseLong(id, Character.MAX_RADIX), FIRST_GROUP_NUMBER + index);
            }
        }
        return numbers;
    }

    /** Adds a group of those {@code snapshotIds} that are in none yet to {@code properties}, and returns its sequence number. */
    public long addSnapshotGroup(TableMetadata table, Set<Long> snapshotIds, Map<String, String> properties) {
        Set<Long> newIds = Sets.difference(snapshotIds, parseSequenceNumbers().keySet());
        if (newIds.isEmpty()) {
            return FIRST_GROUP_NUMBER + snapshotGroups.size() - 1;
        }
        properties.put(getPropertyName(table, SNAPSHOT_GROUP_PREFIX, snapshotGroups.size()), formatGroup(newIds));
        return FIRST_GROUP_NUMBER + snapshotGroups.size();
    }

    /** Adds {@code names}, and the moves and groups of this history that {@code table} does not store yet, to {@code properties}. */
    public void addMovedNames(TableMetadata table, List<MovedName> names, Map<String, String> properties) {
        for (int index = listValues(table, SNAPSHOT_GROUP_PREFIX).size(); index < snapshotGroups.size(); index++) {
            properties.put(getPropertyName(table, SNAPSHOT_GROUP_PREFIX, index), snapshotGroups.get(index));
        }
        List<MovedName> moves =
                Stream.concat(movedNames.stream(), names.stream()).toList();
        for (int index = listValues(table, MOVED_NAME_PREFIX).size(); index < moves.size(); index++) {
            properties.put(
                    getPropertyName(table, MOVED_NAME_PREFIX, index),
                    moves.get(index).formatText());
        }
    }

    private List<MovedName> selectMovesBefore(long sequenceNumber) {
        return movedNames.stream()
                .filter(move -> sequenceNumber > move.lastSequenceNumber())
                .toList();
    }

    private static List<String> listValues(TableMetadata table, String prefix) {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> table.property(getPropertyName(table, prefix, index), ""))
                .takeWhile(value -> !value.isEmpty())
                .toList();
    }

    /** Other engines copy properties to a new table, which has its own history. */
    private static String getPropertyName(TableMetadata table, String prefix, int index) {
        return prefix + table.uuid() + "." + index;
    }
}
