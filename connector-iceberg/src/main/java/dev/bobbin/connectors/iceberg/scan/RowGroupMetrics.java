package dev.bobbin.connectors.iceberg.scan;

import com.google.common.base.Utf8;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.spi.scan.ColumnRange;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Converts the statistics in a Parquet footer, or a batch of values, to Iceberg's metrics. */
public final class RowGroupMetrics {
    private final Metrics metrics;

    private RowGroupMetrics(long rowCount) {
        metrics = new Metrics(rowCount, null, new HashMap<>(), new HashMap<>(), null, new HashMap<>(), new HashMap<>());
    }

    public static Metrics createMetrics(
            List<ParquetFooter.RowGroup> rowGroups, Map<Types.NestedField, ColumnBinding> bindings) {
        RowGroupMetrics result = new RowGroupMetrics(
                rowGroups.stream().mapToLong(ParquetFooter.RowGroup::rowCount).sum());
        bindings.forEach((field, binding) -> {
            LongSummaryStatistics nullCounts =
                    rowGroups.stream().mapToLong(binding::getNullCount).summaryStatistics();
            result.addField(
                    field,
                    nullCounts.getMin() < 0 ? -1 : nullCounts.getSum(),
                    rowGroups.stream()
                            .map(binding::getRange)
                            .filter(ColumnRange::mayHaveValue)
                            .flatMap(range -> Stream.of(range.minimum(), range.maximum()))
                            .toList());
        });
        return result.metrics;
    }

    /** @param fields one for each column of {@code batch} */
    static Metrics computeMetrics(Batch batch, List<Types.NestedField> fields) {
        RowGroupMetrics result = new RowGroupMetrics(batch.rowCount());
        for (int column = 0; column < fields.size(); column++) {
            List<Value> values = IntStream.range(0, batch.rowCount())
                    .mapToObj(batch.getColumn(column)::getValue)
                    .filter(value -> !Value.isNull(value))
                    .toList();
            result.addField(fields.get(column), batch.rowCount() - values.size(), values);
        }
        return result.metrics;
    }

    /**
     * @param nullCount -1 if unknown
     * @param bounds values whose range includes all of the field's; NULL stands for an unknown one
     */
    private void addField(Types.NestedField field, long nullCount, List<Value> bounds) {
        if (nullCount >= 0) {
            metrics.valueCounts().put(field.fieldId(), metrics.recordCount());
            metrics.nullValueCounts().put(field.fieldId(), nullCount);
        }
        Type type = field.type();
        if (!bounds.isEmpty() && bounds.stream().allMatch(bound -> !Value.isNull(bound) && isComparable(type, bound))) {
            var columnType = IcebergTypes.toColumn(field).type();
            Comparator<Value> order = (first, second) -> ValueOrder.compare(columnType, first, second);
            metrics.lowerBounds().put(field.fieldId(), encodeBound(type, Collections.min(bounds, order)));
            metrics.upperBounds().put(field.fieldId(), encodeBound(type, Collections.max(bounds, order)));
        }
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
