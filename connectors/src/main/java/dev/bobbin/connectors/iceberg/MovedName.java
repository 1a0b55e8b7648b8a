package dev.bobbin.connectors.iceberg;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;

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

    /**
     * Gives each name to the field of its last move. A move is void once another engine has moved the name in the mapping itself.
     *
     * @param moves oldest first
     */
    static MappedFields moveNames(MappedFields mapping, List<MovedName> moves) {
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
        return MappedFields.of(fields.stream()
                .map(field -> MappedField.of(
                        field.id(),
                        names.get(field.id()),
                        field.nestedMapping() == null ? null : moveNames(field.nestedMapping(), moves)))
                .toList());
    }
}
