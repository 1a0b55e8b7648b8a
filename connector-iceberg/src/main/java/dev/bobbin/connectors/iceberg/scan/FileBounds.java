package dev.bobbin.connectors.iceberg.scan;

import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.ColumnBounds;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the bounds in manifests. A promotion does not rewrite them, so the specification infers their type from their length. The
 * library does so for numbers, but takes the days of a promoted date for the units of a timestamp.
 */
public final class FileBounds {
    private static final int MAX_KEY_BOUND_BYTES = 64;

    private FileBounds() {}

    /** Returns {@code bound} in the library's representation of {@code type}, or null if it is absent or outside the type's range. */
    public static @Nullable Object decodeBound(Type type, @Nullable ByteBuffer bound) {
        if (bound == null || !isPromotedDate(type, bound)) {
            return Conversions.fromByteBuffer(type, bound);
        }
        int epochDay = Conversions.fromByteBuffer(Types.DateType.get(), bound);
        TimeUnit unit = type instanceof Types.TimestampNanoType ? TimeUnit.NANOSECONDS : TimeUnit.MICROSECONDS;
        long saturated = unit.convert(epochDay, TimeUnit.DAYS);
        return saturated == Long.MIN_VALUE || saturated == Long.MAX_VALUE ? null : saturated;
    }

    /** Returns the bounds of {@code field} in {@code file}, if they are short and ordered as SQL orders the values. */
    static Optional<ColumnBounds> findKeyBounds(DataFile file, Types.NestedField field) {
        Value minimum = decodeKeyBound(field, file.lowerBounds());
        Value maximum = decodeKeyBound(field, file.upperBounds());
        return Value.isNull(minimum) || Value.isNull(maximum)
                ? Optional.empty()
                : Optional.of(new ColumnBounds(minimum, maximum));
    }

    private static Value decodeKeyBound(Types.NestedField field, @Nullable Map<Integer, ByteBuffer> bounds) {
        ByteBuffer bound = bounds == null ? null : bounds.get(field.fieldId());
        if (bound == null || bound.remaining() > MAX_KEY_BOUND_BYTES) {
            return Value.NULL;
        }
        return switch (field.type().typeId()) {
            case INTEGER, LONG, DECIMAL, DATE, TIMESTAMP, TIMESTAMP_NANO ->
                IcebergTypes.toValue(IcebergTypes.toType(field.type()), decodeBound(field.type(), bound));
            case STRING -> {
                // A replacement character may stand for any bytes that are not UTF-8.
                String text = StandardCharsets.UTF_8.decode(bound.duplicate()).toString();
                yield text.contains("\uFFFD") ? Value.NULL : Value.of(text);
            }
            default -> Value.NULL;
        };
    }

    /** Describes the file of {@code task} for the library's metrics evaluators, with bounds in the types of the task's schema. */
    public static DataFile promoteBounds(FileScanTask task) {
        DataFile file = task.file();
        Schema schema = task.spec().schema();
        if (!hasPromotedDate(schema, file.lowerBounds()) && !hasPromotedDate(schema, file.upperBounds())) {
            return file;
        }
        return DataFiles.builder(task.spec())
                .copy(file)
                .withMetrics(new Metrics(
                        file.recordCount(),
                        file.columnSizes(),
                        file.valueCounts(),
                        file.nullValueCounts(),
                        file.nanValueCounts(),
                        encodeBounds(schema, file.lowerBounds()),
                        encodeBounds(schema, file.upperBounds())))
                .build();
    }

    private static Map<Integer, ByteBuffer> encodeBounds(Schema schema, @Nullable Map<Integer, ByteBuffer> bounds) {
        Map<Integer, ByteBuffer> encoded = new HashMap<>();
        if (bounds != null) {
            bounds.forEach((id, bound) -> {
                Type type = schema.findType(id);
                if (!isPromotedDate(type, bound)) {
                    encoded.put(id, bound);
                } else if (decodeBound(type, bound) instanceof Long timestamp) {
                    encoded.put(id, Conversions.toByteBuffer(type, timestamp));
                }
            });
        }
        return encoded;
    }

    private static boolean hasPromotedDate(Schema schema, @Nullable Map<Integer, ByteBuffer> bounds) {
        return bounds != null
                && bounds.entrySet().stream()
                        .anyMatch(bound -> isPromotedDate(schema.findType(bound.getKey()), bound.getValue()));
    }

    private static boolean isPromotedDate(@Nullable Type type, ByteBuffer bound) {
        return (type instanceof Types.TimestampType || type instanceof Types.TimestampNanoType)
                && bound.remaining() == Integer.BYTES;
    }
}
