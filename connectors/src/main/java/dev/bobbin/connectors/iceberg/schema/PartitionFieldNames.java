package dev.bobbin.connectors.iceberg.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * Names the fields of a new partition spec. The library refuses the name of another column, and its metadata tables fail if
 * two fields in a table's history share a name.
 */
final class PartitionFieldNames {
    private final Schema schema;
    private final List<PartitionField> earlierFields = new ArrayList<>();
    private final Set<String> usedNames = new HashSet<>();

    PartitionFieldNames(Schema schema, List<PartitionSpec> earlierSpecs) {
        this.schema = schema;
        earlierSpecs.forEach(spec -> earlierFields.addAll(spec.fields()));
        earlierFields.forEach(field -> usedNames.add(field.name()));
    }

    /**
     * Returns the name that the field had in an earlier spec, or else its column's with {@code suffix}, and with a number if that is
     * taken.
     *
     * @param transform as the library spells it, such as {@code bucket[16]}
     */
    String chooseName(String column, String transform, String suffix) {
        Types.NestedField source = schema.caseInsensitiveFindField(column);
        checkArgument(source != null, "Cannot find source column: %s", column);
        for (PartitionField field : earlierFields.reversed()) {
            if (field.sourceId() == source.fieldId()
                    && field.transform().toString().equals(transform)
                    && !namesOtherColumn(field.name(), source)) {
                return field.name();
            }
        }
        String preferredName = schema.findColumnName(source.fieldId()) + suffix;
        String name = preferredName;
        for (int number = 2; namesOtherColumn(name, source) || !usedNames.add(name); number++) {
            name = preferredName + "_" + number;
        }
        return name;
    }

    private boolean namesOtherColumn(String name, Types.NestedField source) {
        Types.NestedField column = schema.caseInsensitiveFindField(name);
        return column != null && column.fieldId() != source.fieldId();
    }
}
