package dev.bobbin.connectors.iceberg.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.formats.parquet.write.LeafStatistics;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** The manifest's metrics for one leaf column of a file. Bounds are in Iceberg's single-value serialization. */
record ColumnMetrics(
        int fieldId,
        long sizeBytes,
        @Nullable Long valueCount,
        @Nullable Long nullCount,
        @Nullable Long nanCount,
        byte @Nullable [] lowerBound,
        byte @Nullable [] upperBound) {
    static ColumnMetrics of(Schema schema, MetricsModes.MetricsMode mode, LeafStatistics leaf) {
        int id = leaf.getFieldId();
        // Only fields outside lists and maps have an accessor, and only their metrics can prune.
        if (mode instanceof MetricsModes.None || schema.accessorForField(id) == null) {
            return new ColumnMetrics(id, leaf.getSizeBytes(), null, null, null, null, null);
        }
        Type type = schema.findType(id);
        boolean floatingPoint = type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE;
        int length = mode instanceof MetricsModes.Truncate truncate ? truncate.length() : Integer.MAX_VALUE;
        boolean hasBounds = !(mode instanceof MetricsModes.Counts);
        return new ColumnMetrics(
                id,
                leaf.getSizeBytes(),
                leaf.getValueCount(),
                leaf.getNullCount(),
                floatingPoint ? leaf.getNanCount() : null,
                hasBounds ? toBound(type, leaf.getMinimum(), length, false) : null,
                hasBounds ? toBound(type, leaf.getMaximum(), length, true) : null);
    }

    private static byte @Nullable [] toBound(Type type, byte @Nullable [] plain, int length, boolean upper) {
        if (plain == null) {
            return null;
        }
        return switch (type.typeId()) {
            case STRING -> {
                if (!Utf8.isWellFormed(plain)) {
                    yield null;
                }
                String text = new String(plain, UTF_8);
                String bound = upper
                        ? UnicodeUtil.truncateStringMax(text, length)
                        : UnicodeUtil.truncateStringMin(text, length);
                yield bound == null ? null : bound.getBytes(UTF_8);
            }
            case BINARY -> {
                ByteBuffer bytes = ByteBuffer.wrap(plain);
                yield ByteBuffers.toByteArray(
                        upper
                                ? BinaryUtil.truncateBinaryMax(bytes, length)
                                : BinaryUtil.truncateBinaryMin(bytes, length));
            }
            case DECIMAL -> {
                // Parquet stores a short decimal as a little-endian integer.
                byte[] bigEndian = plain.clone();
                if (((org.apache.iceberg.types.Types.DecimalType) type).precision()
                        <= DecimalType.MAX_SHORT_PRECISION) {
                    com.google.common.primitives.Bytes.reverse(bigEndian);
                }
                yield new BigInteger(bigEndian).toByteArray();
            }
            default -> plain;
        };
    }
}
