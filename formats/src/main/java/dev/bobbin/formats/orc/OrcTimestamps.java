package dev.bobbin.formats.orc;

import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.formats.orc.stream.IndexedStream;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import dev.bobbin.formats.parquet.type.HiveCoercions;
import dev.bobbin.formats.parquet.type.ValueConverter;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import org.apache.orc.OrcProto;

/**
 * Timestamps, which are stored as seconds since the start of 2015 in the writer's time zone, and nanoseconds. The result has
 * the date and time of day that the writer saw. An instant is stored, and stays, in UTC.
 */
final class OrcTimestamps implements OrcValues {
    private static final LocalDate BASE_DATE = LocalDate.of(2015, 1, 1);
    private static final int SECONDS_PER_DAY = 86_400;

    /** By the lowest three bits of the stored nanoseconds, which count their trailing zeros. */
    private static final int[] NANOSECOND_FACTORS = {1, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
    };

    private final OrcIntegers seconds;
    private final OrcIntegers nanoseconds;
    private final TimeZone zone;
    private final boolean isUtc;
    private final long baseEpochSecond;
    /** The unit in which the writer divides a time to obtain its seconds. */
    private final int writerUnitNanos;

    private final WriterCalendar calendar;
    private final boolean keepsNanoseconds;
    private final boolean roundsToMicroseconds;
    private final boolean isCoerced;
    private final boolean dropsNanoseconds;
    private final ValueConverter converter;

    OrcTimestamps(OrcStripe stripe, ParquetField.Primitive field, Type type) {
        int columnId = field.leafIndex();
        seconds = new OrcIntegers(stripe.openIntegers(columnId, OrcProto.Stream.Kind.DATA, true));
        nanoseconds = new OrcIntegers(stripe.openIntegers(columnId, OrcProto.Stream.Kind.SECONDARY, false));
        TimeZone utc = TimeZone.getTimeZone(ZoneOffset.UTC);
        boolean isLocal = stripe.getType(columnId).getKind() == OrcProto.Type.Kind.TIMESTAMP;
        writerUnitNanos = isLocal && stripe.getProperties().isTrinoWriter() ? 1_000 : 1_000_000;
        zone = isLocal ? stripe.getWriterTimeZone() : utc;
        isUtc = zone.hasSameRules(utc);
        baseEpochSecond = BASE_DATE.atStartOfDay(zone.toZoneId()).toEpochSecond();
        calendar = stripe.getProperties().calendar();
        int precision = type instanceof TimestampType timestamp ? timestamp.precision() : 0;
        boolean isFormatted = field.isCoerced() && HiveCoercions.isTextType(type);
        keepsNanoseconds = isFormatted || precision > TimestampType.MAX_SHORT_PRECISION;
        roundsToMicroseconds = precision == TimestampType.MAX_SHORT_PRECISION;
        isCoerced = field.isCoerced();
        dropsNanoseconds = field.dropsNanoseconds();
        converter = isFormatted
                ? HiveCoercions.createTimestampFormatter(type)
                : keepsNanoseconds ? ValueConverter.IDENTITY : field.createConverter(type, WriterCalendar.GREGORIAN);
    }

    @Override
    public List<IndexedStream> listIndexedStreams() {
        return List.of(seconds.getDecoder(), nanoseconds.getDecoder());
    }

    @Override
    public void skipValues(long count) {
        seconds.skipValues(count);
        nanoseconds.skipValues(count);
    }

    @Override
    public Vector readValues(int count) {
        long[] values = seconds.readValues(count).values();
        long[] fractions = nanoseconds.readValues(count).values();
        long remainderBits = 0;
        for (int i = 0; i < count; i++) {
            long nanos = (fractions[i] >> 3) * NANOSECOND_FACTORS[(int) fractions[i] & 7];
            long epochSecond = values[i] + baseEpochSecond;
            // The writer's division rounds a negative time up.
            if (epochSecond < 0 && nanos >= writerUnitNanos) {
                epochSecond--;
            }
            long micros = Math.floorDiv(nanos, 1000);
            long remainder = dropsNanoseconds ? 0 : nanos - 1000 * micros;
            values[i] = Math.addExact(
                    Math.multiplyExact(toLocalSecond(epochSecond), 1_000_000),
                    micros + (roundsToMicroseconds && remainder >= 500 ? 1 : 0));
            fractions[i] = (remainder * 1000) << 32;
            remainderBits |= remainder;
        }
        return keepsNanoseconds || (remainderBits != 0 && !isCoerced)
                ? new Int128Vector(count, values, fractions, null)
                : new LongVector(count, values, null);
    }

    /** Converts some results of {@link #readValues} to the table's type. */
    FlatVector convertValues(FlatVector values) {
        if (calendar == WriterCalendar.UNKNOWN) {
            requireGregorianValues(values);
        }
        if (keepsNanoseconds || !(values instanceof Int128Vector wide)) {
            return converter.convert(values);
        }
        long[] micros = new long[wide.size()];
        for (int i = 0; i < micros.length; i++) {
            if (wide.low()[i] != 0) {
                throw new ParquetErrors.TypeMismatchException(
                        "a timestamp has nanoseconds; declare the column as timestamp(9) in _schema.json");
            }
            micros[i] = wide.getHigh(i);
        }
        return converter.convert(new LongVector(micros.length, micros, null));
    }

    private static void requireGregorianValues(FlatVector values) {
        for (int i = 0; i < values.size(); i++) {
            long micros = values instanceof Int128Vector wide ? wide.getHigh(i) : ((LongVector) values).values()[i];
            if (micros < TimeUnit.DAYS.toMicros(WriterCalendar.FIRST_GREGORIAN_DAY)) {
                throw new ParquetErrors.UnsupportedFeatureException(
                        "a timestamp before 1582-10-15 that may be in the Julian calendar");
            }
        }
    }

    private long toLocalSecond(long epochSecond) {
        long local = isUtc ? epochSecond : epochSecond + zone.getOffset(Math.multiplyExact(epochSecond, 1000)) / 1000;
        if (local >= WriterCalendar.FIRST_GREGORIAN_DAY * SECONDS_PER_DAY || calendar != WriterCalendar.JULIAN) {
            return local;
        }
        return WriterCalendar.rebaseJulianDay(Math.floorDiv(local, SECONDS_PER_DAY)) * SECONDS_PER_DAY
                + Math.floorMod(local, SECONDS_PER_DAY);
    }
}
