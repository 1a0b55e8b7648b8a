package dev.bobbin.connectors.iceberg.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Compares the metrics of an imported file with its footer. Spark's importer encodes bounds in the file's types, not the table's.
 * After the schemas of a reused name are removed, the metrics of a field can also be those of another column. A metric that the
 * footer's trustworthy statistics do not confirm is a mismatch, since an importer may have copied it from the others.
 */
final class MetricsVerifier {
    private final List<Types.NestedField> fields;
    private final MappedFields mapping;

    /** If true, a metric of a column that the file lacks is a mismatch too. */
    private final boolean mayHideReusedNames;

    MetricsVerifier(SnapshotDescriptor snapshot) {
        fields = snapshot.getSchema().columns().stream()
                .filter(field -> field.type().isPrimitiveType())
                .toList();
        mapping = NameMappingParser.fromJson(requireNonNull(snapshot.nameMappingJson()))
                .asMappedFields();
        mayHideReusedNames = snapshot.hasRemovedSchemas();
    }

    /** Bobbin imports files with field IDs too. Unlike a writer, it stores no column sizes for them. */
    static boolean hasCopiedMetrics(DataFile file) {
        return file.columnSizes() == null && (file.nullValueCounts() != null || file.lowerBounds() != null);
    }

    /** Returns the IDs of the top-level fields whose metrics in {@code file} may exclude one of its rows. */
    Set<Integer> findMismatchedIds(DataFile file, ParquetFooter footer) {
        if (WrittenSchemas.hasFieldIds(footer.schema()) && !hasCopiedMetrics(file)) {
            return Set.of();
        }
        ListMultimap<Integer, ParquetField> columns = FieldBinder.indexColumns(footer.schema(), mapping);
        Set<Integer> mismatchedIds = new HashSet<>();
        for (Types.NestedField field : fields) {
            if (!matchesFooter(file, field, columns.get(field.fieldId()), footer)) {
                mismatchedIds.add(field.fieldId());
            }
        }
        return mismatchedIds;
    }

    private boolean matchesFooter(
            DataFile file, Types.NestedField field, List<ParquetField> storedFields, ParquetFooter footer) {
        Long nullCount = findMetric(file.nullValueCounts(), field);
        ByteBuffer lowerBound = findMetric(file.lowerBounds(), field);
        ByteBuffer upperBound = findMetric(file.upperBounds(), field);
        boolean hasBound = lowerBound != null || upperBound != null;
        if (storedFields.size() != 1) {
            return !mayHideReusedNames || (nullCount == null && !hasBound);
        }
        Column column = IcebergTypes.toColumn(field);
        ColumnBinding binding = new ColumnBinding.Stored(column, storedFields.getFirst());
        if (nullCount != null && !matchesNullCount(nullCount, binding, footer)) {
            return false;
        }
        return !hasBound
                || (TypeChanges.hasSameEncoding(storedFields.getFirst().getType(), column.type())
                        && matchesBounds(
                                IcebergTypes.toValue(column.type(), FileBounds.decodeBound(field.type(), lowerBound)),
                                IcebergTypes.toValue(column.type(), FileBounds.decodeBound(field.type(), upperBound)),
                                binding,
                                footer));
    }

    private static boolean matchesNullCount(long nullCount, ColumnBinding binding, ParquetFooter footer) {
        var counts =
                footer.rowGroups().stream().mapToLong(binding::getNullCount).summaryStatistics();
        return counts.getMin() >= 0 && counts.getSum() == nullCount;
    }

    private static boolean matchesBounds(
            Value lowerBound, Value upperBound, ColumnBinding binding, ParquetFooter footer) {
        var type = binding.column().type();
        return footer.rowGroups().stream()
                .map(binding::getRange)
                .filter(range -> range.mayHaveValue())
                .allMatch(range -> range.hasBounds()
                        && (Value.isNull(lowerBound) || ValueOrder.compare(type, lowerBound, range.minimum()) <= 0)
                        && (Value.isNull(upperBound) || ValueOrder.compare(type, upperBound, range.maximum()) >= 0));
    }

    private static <T> @Nullable T findMetric(@Nullable Map<Integer, T> metrics, Types.NestedField field) {
        return metrics == null ? null : metrics.get(field.fieldId());
    }
}
