package dev.bobbin.connectors.iceberg;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.types.Types;

/**
 * Finds the fields that the names of a table's name mapping may mean in one file, which has {@code sequenceNumber}.
 *
 * @param moves all of the table's moves, oldest first
 * @param namesAtImport empty if the schema at the file's import is unknown
 */
record FileNameResolver(List<MovedName> moves, Schema schema, long sequenceNumber, List<ImportedName> namesAtImport) {
    /** The two fields of a move, the field of the move before it, and the one that another engine has chosen. */
    private static final int MAX_CANDIDATE_COUNT = 4;

    /** Returns mappings in which each name has each of its possible fields at least once. */
    List<MappedFields> listMappings(MappedFields mapping) {
        return IntStream.range(0, MAX_CANDIDATE_COUNT)
                .mapToObj(index -> moveNames(mapping, ImportedName.ROOT_ID, index))
                .distinct()
                .toList();
    }

    /** @param mappedFieldId the field of {@code siblings} that has {@code name} in the stored mapping */
    private List<Integer> listCandidateIds(MappedFields siblings, int parentId, int mappedFieldId, String name) {
        for (ImportedName imported : namesAtImport) {
            if (imported.parentId() == parentId && imported.lowerCaseName().equals(name.toLowerCase(Locale.ROOT))) {
                return List.of(imported.fieldId());
            }
        }
        List<MovedName> nameMoves = selectMoves(siblings, name);
        if (nameMoves.stream().noneMatch(MovedName::differsFromMapping)) {
            return List.of(mappedFieldId);
        }
        List<MovedName> earlierMoves = nameMoves.stream()
                .filter(move -> sequenceNumber > move.lastSequenceNumber())
                .toList();
        if (earlierMoves.isEmpty()) {
            return List.of(nameMoves.getFirst().mappedFieldId());
        }
        MovedName lastMove = earlierMoves.getLast();
        int lastDatedId = earlierMoves.reversed().stream()
                .filter(move -> sequenceNumber > move.lastUndatedNumber())
                .map(MovedName::fieldId)
                .findFirst()
                .orElse(nameMoves.getFirst().mappedFieldId());
        Set<Integer> ids = new LinkedHashSet<>(List.of(lastDatedId, lastMove.fieldId()));
        int nextMappedId = earlierMoves.size() < nameMoves.size()
                ? nameMoves.get(earlierMoves.size()).mappedFieldId()
                : mappedFieldId;
        if (nextMappedId != lastMove.mappedFieldId() && nextMappedId != lastMove.fieldId()) {
            // Another engine has given the name to a third field, before or after the import.
            ids.addAll(List.of(nextMappedId, lastMove.mappedFieldId()));
        }
        return List.copyOf(ids);
    }

    /** Returns the moves of {@code name} by sequence number. Another engine may have mapped a moved name again in another case. */
    private List<MovedName> selectMoves(MappedFields siblings, String name) {
        List<MovedName> matches = moves.stream()
                .filter(move -> siblings.field(move.mappedFieldId()) != null || siblings.field(move.fieldId()) != null)
                .filter(move -> move.matchesName(name))
                .sorted(Comparator.comparingLong(MovedName::lastSequenceNumber))
                .toList();
        List<MovedName> exactMatches =
                matches.stream().filter(move -> move.name().equals(name)).toList();
        return exactMatches.isEmpty() ? matches : exactMatches;
    }

    /** Gives each name to its possible field at {@code candidateIndex}, or to the last one. */
    private MappedFields moveNames(MappedFields mapping, int parentId, int candidateIndex) {
        List<MappedField> fields =
                mapping.fields().stream().filter(field -> field.id() != null).toList();
        ListMultimap<Integer, String> names = ArrayListMultimap.create();
        for (MappedField field : fields) {
            for (String name : field.names()) {
                List<Integer> ids = listCandidateIds(mapping, parentId, field.id(), name);
                names.put(ids.get(Math.min(candidateIndex, ids.size() - 1)), name);
            }
        }
        List<MappedField> movedFields = new ArrayList<>();
        for (MappedField field : fields) {
            movedFields.add(MappedField.of(
                    field.id(),
                    names.removeAll(field.id()),
                    field.nestedMapping() == null
                            ? null
                            : moveNames(field.nestedMapping(), field.id(), candidateIndex)));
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
            MappedFields children = field == null
                    ? null
                    : MappingUtil.create(new Schema(field)).find(id).nestedMapping();
            movedFields.add(MappedField.of(
                    id, names.get(id), children == null ? null : moveNames(children, id, candidateIndex)));
        }
        return MappedFields.of(movedFields);
    }
}
