package dev.bobbin.formats.orc;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.parquet.ChunkIndexes;
import dev.bobbin.formats.parquet.ParquetFooter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.orc.OrcProto;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/** Converts the statistics of a stripe or of a row index entry to chunks, and omits the bounds that writers are known to get wrong. */
final class OrcStatistics {
    /** The writer version that corrected the merging of maximums and the order of strings. */
    private static final int HIVE_8732 = 1;

    /** Bounds of timestamps are in milliseconds, and writers differ in whether they add their zone's offset. */
    private static final long TIMESTAMP_MARGIN_MILLIS = Duration.ofDays(1).toMillis();

    /** The C++ writer compares strings only up to a NUL, and the Java writer replaces invalid UTF-8. */
    private static final CharMatcher UNRELIABLE_BOUND_CHARACTERS = CharMatcher.anyOf("\0\uFFFD");

    private static final int ASSUMED_COMPRESSION_RATIO = 4;

    private record Bounds(byte @Nullable [] minimum, byte @Nullable [] maximum) {
        static final Bounds UNKNOWN = new Bounds(null, null);
    }

    private OrcStatistics() {}

    /** Returns a chunk for each column ID. */
    static List<ParquetFooter.Chunk> describeStripe(
            OrcFileProperties properties,
            OrcProto.StripeInformation stripe,
            List<OrcProto.ColumnStatistics> statistics) {
        int columnCount = properties.types().size();
        boolean hasSizes = statistics.size() == columnCount
                && statistics.stream().anyMatch(OrcProto.ColumnStatistics::hasBytesOnDisk);
        // Without row indexes, the Java writer stores empty statistics, also for the root, which has a value in each
        // row.
        boolean hasStatistics = statistics.size() == columnCount
                && statistics.getFirst().getNumberOfValues() == stripe.getNumberOfRows();
        return IntStream.range(0, columnCount)
                .mapToObj(columnId -> {
                    OrcProto.ColumnStatistics column =
                            hasStatistics ? statistics.get(columnId) : OrcProto.ColumnStatistics.getDefaultInstance();
                    long sizeBytes = hasSizes
                            ? Math.clamp(statistics.get(columnId).getBytesOnDisk(), 0, stripe.getDataLength())
                            : stripe.getDataLength() / columnCount;
                    return describeColumn(
                            properties,
                            columnId,
                            column,
                            stripe.getNumberOfRows(),
                            new InputFile.Range(stripe.getOffset(), sizeBytes));
                })
                .toList();
    }

    /** @param range the offset of the stripe, and the approximate size of the column */
    static ParquetFooter.Chunk describeColumn(
            OrcFileProperties properties,
            int columnId,
            OrcProto.ColumnStatistics statistics,
            long rowCount,
            InputFile.Range range) {
        long valueCount = statistics.getNumberOfValues();
        boolean hasCount = statistics.hasNumberOfValues() && valueCount >= 0;
        long decodedBytes = hasCount
                ? Long.BYTES * valueCount
                        + statistics.getStringStatistics().getSum()
                        + statistics.getBinaryStatistics().getSum()
                : ASSUMED_COMPRESSION_RATIO * range.length();
        boolean isConsistent = hasCount
                && valueCount <= rowCount
                && (!statistics.hasHasNull() || statistics.getHasNull() == (valueCount < rowCount));
        Bounds bounds = isConsistent && valueCount > 0 && properties.javaWriterVersion() >= HIVE_8732
                ? findBounds(properties, properties.types().get(columnId), statistics)
                : Bounds.UNKNOWN;
        return new ParquetFooter.Chunk(
                range.offset(),
                range.length(),
                Math.max(decodedBytes, range.length()),
                CompressionCodec.UNCOMPRESSED,
                rowCount,
                isConsistent ? rowCount - valueCount : -1,
                hasCount && valueCount == 0,
                bounds.minimum(),
                bounds.maximum(),
                properties.getCalendar(columnId),
                false,
                ChunkIndexes.NONE);
    }

    private static Bounds findBounds(
            OrcFileProperties properties, OrcProto.Type type, OrcProto.ColumnStatistics statistics) {
        return switch (type.getKind()) {
            case BYTE, SHORT, INT, LONG -> {
                OrcProto.IntegerStatistics integers = statistics.getIntStatistics();
                yield integers.hasMinimum() && integers.hasMaximum()
                        ? encodeBounds(
                                integers.getMinimum(),
                                integers.getMaximum(),
                                type.getKind() == OrcProto.Type.Kind.LONG ? Long.BYTES : Integer.BYTES)
                        : Bounds.UNKNOWN;
            }
            case DATE -> {
                OrcProto.DateStatistics dates = statistics.getDateStatistics();
                yield dates.hasMinimum() && dates.hasMaximum()
                        ? encodeBounds(dates.getMinimum(), dates.getMaximum(), Integer.BYTES)
                        : Bounds.UNKNOWN;
            }
            case FLOAT, DOUBLE -> findFloatingPointBounds(type, statistics.getDoubleStatistics());
            case STRING, VARCHAR -> {
                OrcProto.StringStatistics strings = statistics.getStringStatistics();
                yield strings.hasMinimum()
                                && strings.hasMaximum()
                                && UNRELIABLE_BOUND_CHARACTERS.matchesNoneOf(
                                        strings.getMinimum() + strings.getMaximum())
                        ? new Bounds(
                                strings.getMinimumBytes().toByteArray(),
                                strings.getMaximumBytes().toByteArray())
                        : Bounds.UNKNOWN;
            }
            // One writer version has wrong bounds for decimals of up to 18 digits.
            case DECIMAL ->
                properties.javaWriterVersion() == OrcFileProperties.ORC_135 || type.getPrecision() == 0
                        ? Bounds.UNKNOWN
                        : new Bounds(
                                encodeDecimal(
                                        statistics.getDecimalStatistics().getMinimum(),
                                        type.getScale(),
                                        RoundingMode.FLOOR),
                                encodeDecimal(
                                        statistics.getDecimalStatistics().getMaximum(),
                                        type.getScale(),
                                        RoundingMode.CEILING));
            case TIMESTAMP, TIMESTAMP_INSTANT -> {
                OrcProto.TimestampStatistics times = statistics.getTimestampStatistics();
                yield times.hasMinimumUtc() && times.hasMaximumUtc()
                        ? encodeBounds(
                                LongMath.saturatedMultiply(times.getMinimumUtc() - TIMESTAMP_MARGIN_MILLIS, 1000),
                                LongMath.saturatedMultiply(times.getMaximumUtc() + TIMESTAMP_MARGIN_MILLIS, 1000),
                                Long.BYTES)
                        : Bounds.UNKNOWN;
            }
            default -> Bounds.UNKNOWN;
        };
    }

    /** A NaN among the values, which the sum reveals, makes the writer's comparisons unreliable. */
    private static Bounds findFloatingPointBounds(OrcProto.Type type, OrcProto.DoubleStatistics numbers) {
        if (!numbers.hasMinimum() || !numbers.hasMaximum() || Double.isNaN(numbers.getSum())) {
            return Bounds.UNKNOWN;
        }
        return type.getKind() == OrcProto.Type.Kind.FLOAT
                ? encodeBounds(
                        Float.floatToIntBits((float) numbers.getMinimum()),
                        Float.floatToIntBits((float) numbers.getMaximum()),
                        Float.BYTES)
                : encodeBounds(
                        Double.doubleToLongBits(numbers.getMinimum()),
                        Double.doubleToLongBits(numbers.getMaximum()),
                        Double.BYTES);
    }

    private static byte @Nullable [] encodeDecimal(String text, int scale, RoundingMode rounding) {
        return scale >= 0 && scale <= DecimalType.MAX_PRECISION && text.matches("-?\\d{1,38}(\\.\\d{1,38})?")
                ? new BigDecimal(text).setScale(scale, rounding).unscaledValue().toByteArray()
                : null;
    }

    private static Bounds encodeBounds(long minimum, long maximum, int sizeBytes) {
        return new Bounds(
                Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(minimum)), sizeBytes),
                Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(maximum)), sizeBytes));
    }
}
