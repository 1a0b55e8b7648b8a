package dev.bobbin.connectors.delta.schema;

import com.google.common.collect.Iterables;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import io.delta.kernel.Snapshot;
import io.delta.kernel.types.StructField;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * One version of a table, without its files. It is the payload of the table's handle.
 *
 * @param commitStamp identifies the files of the commit, since a log that is restored from a backup uses its version numbers again
 * @param mappings one for each of {@code columns}
 */
public record DeltaSchema(
        String location,
        String tableId,
        long version,
        String commitStamp,
        List<Column> columns,
        List<FieldMapping> mappings,
        List<Column> partitionColumns) {
    /** The variant features only permit a type, which is refused where a column has it. */
    private static final Set<String> READER_FEATURES = Set.of(
            "columnMapping",
            "deletionVectors",
            "timestampNtz",
            "typeWidening",
            "typeWidening-preview",
            "v2Checkpoint",
            "vacuumProtocolCheck",
            "variantType",
            "variantType-preview",
            "variantShredding",
            "variantShredding-preview");

    public static DeltaSchema create(String location, Snapshot snapshot, String commitStamp) {
        for (String feature : snapshot.getProtocol().getReaderFeatures()) {
            checkSupported(READER_FEATURES.contains(feature), location, "the reader feature " + feature);
        }
        String format = snapshot.getMetadata().getFormat().getProvider();
        checkSupported(format.equalsIgnoreCase("parquet"), location, "the file format " + format);
        String mode = snapshot.getTableProperties()
                .getOrDefault("delta.columnMapping.mode", "none")
                .toLowerCase(Locale.ROOT);
        checkSupported(mode.matches("none|name|id"), location, "the column mapping mode " + mode);
        List<StructField> fields = snapshot.getSchema().fields();
        List<Column> columns = fields.stream().map(DeltaTypes::toColumn).toList();
        List<String> partitionNames = snapshot.getPartitionColumnNames().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList();
        return new DeltaSchema(
                location,
                snapshot.getMetadata().getId(),
                snapshot.getVersion(),
                commitStamp,
                columns,
                fields.stream().map(field -> FieldMapping.create(field, mode)).toList(),
                columns.stream()
                        .filter(column -> partitionNames.contains(column.name()))
                        .toList());
    }

    private static void checkSupported(boolean isSupported, String location, String feature) {
        if (!isSupported) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The Delta table %s uses %s, which is not supported".formatted(location, feature));
        }
    }

    /** The type of {@code column} may lack fields. */
    public FieldMapping getMapping(Column column) {
        return mappings.get(
                Iterables.indexOf(columns, candidate -> candidate.name().equals(column.name())));
    }
}
