package dev.bobbin.connectors.iceberg.scan;

import com.google.common.base.Utf8;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.spi.scan.ColumnRange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Converts the statistics in a Parquet footer to Iceberg's metrics. */
final class RowGroupMetrics {
    private RowGroupMetrics() {}

    static Metrics createMetrics(ParquetFooter.RowGroup rowGroup, Map<Types.NestedField, ColumnBinding> bindings) {
        Map<Integer, Long> valueCounts = new HashMap<>();
        Map<Integer, Long> nullCounts = new HashMap<>();
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        bindings.forEach((field, binding) -> {
            long nullCount = binding.getNullCount(rowGroup);
            if (nullCount >= 0) {
                valueCounts.put(field.fieldId(), rowGroup.rowCount());
                nullCounts.put(field.fieldId(), nullCount);
            }
            ColumnRange range = binding.getRange(rowGroup);
            Type type = field.type();
            if (range.hasBounds() && isComparable(type, range.minimum()) && isComparable(type, range.maximum())) {
                lowerBounds.put(field.fieldId(), encodeBound(type, range.minimum()));
                upperBounds.put(field.fieldId(), encodeBound(type, range.maximum()));
            }
        });
        return new Metrics(rowGroup.rowCount(), null, valueCounts, nullCounts, null, lowerBounds, upperBounds);
    }

    /** Returns whether {@link IcebergFilters} compares values of {@code type}, and {@code bound} keeps its order in Iceberg. */
    private static boolean isComparable(Type type, Value bound) {
        return switch (type.typeId()) {
            case BOOLEAN, INTEGER, LONG, DATE, TIMESTAMP, DECIMAL -> true;
            case STRING -> Utf8.isWellFormed(((Value.BytesValue) bound).value());
            default -> false;
        };
    }

    private static ByteBuffer encodeBound(Type type, Value bound) {
        return Conversions.toByteBuffer(type, IcebergTypes.toObject(type, bound));
    }
}
