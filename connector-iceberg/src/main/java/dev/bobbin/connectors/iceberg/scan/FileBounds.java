package dev.bobbin.connectors.iceberg.scan;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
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
