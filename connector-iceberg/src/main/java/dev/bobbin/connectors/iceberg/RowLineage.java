package dev.bobbin.connectors.iceberg;

import dev.bobbin.spi.HiddenColumns;
import java.util.List;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** From format version 3, a row keeps its ID when it is updated or compacted, so the new data file must store that ID. */
public final class RowLineage {
    /** The fields of {@link HiddenColumns#LINEAGE}. Where a file has NULL, the value is inherited from its manifest. */
    public static final List<Types.NestedField> FIELDS =
            List.of(MetadataColumns.ROW_ID, MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER);

    private static final int FIRST_FORMAT_VERSION = 3;

    private RowLineage() {}

    /** A table whose own column has one of the reserved names has no lineage. */
    public static boolean isTracked(int formatVersion, Schema schema) {
        return formatVersion >= FIRST_FORMAT_VERSION
                && FIELDS.stream().allMatch(field -> schema.asStruct().caseInsensitiveField(field.name()) == null)
                && HiddenColumns.LINEAGE.stream()
                        .allMatch(column -> IcebergTypes.getField(schema.asStruct(), column) == null);
    }
}
