package dev.bobbin.formats.parquet.type;

import static dev.bobbin.core.type.TimeUnits.MICROS_PER_DAY;
import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import com.google.common.math.LongMath;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.Int128VectorBuilder;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.page.LittleEndian;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.function.LongUnaryOperator;

/** The kernels of {@link ValueConverter}. Their inputs have no nulls. */
final class Conversions {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int UUID_BYTES = 16;

    /** Up to this magnitude, no two integers convert to the same double. */
    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final VarHandle BIG_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Conversions() {}

    static LongVector mapLongs(FlatVector vector, LongUnaryOperator function) {
        long[] values = ((LongVector) vector).values();
        long[] result = new long[vector.size()];
        for (int i = 0; i < result.length; i++) {
            result[i] = function.applyAsLong(values[i]);
        }
        return new LongVector(result.length, result, null);
    }

    /** Converts integers or half-precision floats. */
    static FlatVector toDoubles(FlatVector vector) {
        if (vector instanceof DoubleVector) {
            return vector;
        }
        double[] result = new double[vector.size()];
        for (int i = 0; i < result.length; i++) {
            result[i] = vector instanceof BytesVector bytes
                    ? Float.float16ToFloat((short) LittleEndian.getInt(bytes.data(), bytes.starts()[i], Short.BYTES))
                    : toExactDouble(((LongVector) vector).values()[i]);
        }
        return new DoubleVector(result.length, result, null);
    }

    private static double toExactDouble(long value) {
        if (value > MAX_SAFE_INTEGER || value < -MAX_SAFE_INTEGER) {
            throw new ParquetErrors.TypeMismatchException(
                    "the integer %d has too many digits for a double; declare the column as bigint in _schema.json"
                            .formatted(value));
        }
        return (double) value;
    }

    /** Converts doubles that are integers, as pandas writes for an integer column with a null. */
    static LongVector toExactLongs(FlatVector vector) {
        double[] values = ((DoubleVector) vector).values();
        long[] result = new long[vector.size()];
        for (int i = 0; i < result.length; i++) {
            if (values[i] != Math.rint(values[i]) || Math.abs(values[i]) > (double) MAX_SAFE_INTEGER) {
                throw new ParquetErrors.TypeMismatchException(
                        "the double %s is not an exact bigint".formatted(values[i]));
            }
            result[i] = (long) values[i];
        }
        return new LongVector(result.length, result, null);
    }

    /** Converts Julian days with nanoseconds of the day to timestamps. Without {@code dropsNanoseconds}, it fails rather than drop digits. */
    static FlatVector decodeInt96(
            FlatVector vector, TimestampType type, WriterCalendar calendar, boolean dropsNanoseconds) {
        BytesVector bytes = (BytesVector) vector;
        long[] micros = new long[bytes.size()];
        long[] picos = type.getRepresentation() == Representation.LONG ? null : new long[micros.length];
        for (int i = 0; i < micros.length; i++) {
            long nanos = LittleEndian.getLong(bytes.data(), bytes.starts()[i]);
            long day = LittleEndian.getInt(bytes.data(), bytes.starts()[i] + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
            try {
                micros[i] = Math.addExact(Math.multiplyExact(day, MICROS_PER_DAY), Math.floorDiv(nanos, 1000));
            } catch (ArithmeticException _) {
                throw new ParquetErrors.TypeMismatchException(
                        "an INT96 value is %d days from 1970, which is outside the range of a timestamp"
                                .formatted(day));
            }
            if (type.precision() < 9 && !dropsNanoseconds && nanos % 1000 != 0) {
                throw new ParquetErrors.TypeMismatchException(
                        "an INT96 value has nanoseconds; declare the column as timestamp(9) in _schema.json");
            }
            if (picos != null) {
                picos[i] = dropsNanoseconds ? 0 : packPicosOfMicro(nanos);
            }
        }
        LongVector result = new LongVector(micros.length, micros, null);
        calendar.checkTimestamps(result);
        return picos == null ? result : new Int128Vector(micros.length, micros, picos, null);
    }

    /** Converts times of day with {@code precision} fractional digits to picoseconds. fastparquet stores durations as times. */
    static LongVector toTimes(FlatVector vector, int precision) {
        long picosPerUnit = LongMath.pow(10, 12 - precision);
        long unitsPerDay = MICROS_PER_DAY * 1_000_000 / picosPerUnit;
        return mapLongs(vector, value -> {
            if (value < 0 || value >= unitsPerDay) {
                throw new ParquetErrors.TypeMismatchException(
                        "the value %d is not a time of day, which is from 0 to %d; to read durations in their stored unit, declare the column as bigint in _schema.json"
                                .formatted(value, unitsPerDay - 1));
            }
            return value * picosPerUnit;
        });
    }

    static FlatVector requireUuids(FlatVector vector) {
        int[] lengths = ((BytesVector) vector).lengths();
        for (int i = 0; i < vector.size(); i++) {
            if (lengths[i] != UUID_BYTES) {
                throw new ParquetErrors.TypeMismatchException(
                        "a value of %d bytes is not a uuid, which has %d".formatted(lengths[i], UUID_BYTES));
            }
        }
        return vector;
    }

    private static long packPicosOfMicro(long nanos) {
        return (Math.floorMod(nanos, 1000) * 1000L) << 32;
    }

    /** @param precision the number of fractional digits in the input: 3, 6 or 9 */
    static FlatVector toTimestamps(
            FlatVector vector, int precision, Representation representation, WriterCalendar calendar) {
        FlatVector micros = switch (precision) {
            case 3 -> mapLongs(vector, millis -> Math.multiplyExact(millis, 1000));
            case 9 -> mapLongs(vector, nanos -> Math.floorDiv(nanos, 1000));
            default -> vector;
        };
        calendar.checkTimestamps(micros);
        if (representation == Representation.LONG) {
            return micros;
        }
        long[] picos =
                precision == 9 ? mapLongs(vector, Conversions::packPicosOfMicro).values() : new long[vector.size()];
        return new Int128Vector(vector.size(), ((LongVector) micros).values(), picos, null);
    }

    /** Converts Gregorian day numbers to timestamps. */
    static FlatVector toMidnights(FlatVector days, Representation representation) {
        return toTimestamps(
                mapLongs(days, day -> Math.multiplyExact(day, MICROS_PER_DAY)),
                6,
                representation,
                WriterCalendar.GREGORIAN);
    }

    static FlatVector toDecimals(FlatVector vector, boolean unsigned, int addedScale, boolean shortDecimal) {
        if (shortDecimal && addedScale == 0 && vector instanceof LongVector) {
            return vector;
        }
        Int128Vector decimals = vector instanceof BytesVector bytes
                ? decodeBigEndian(bytes)
                : new Int128Vector(
                        vector.size(), unsigned ? new long[vector.size()] : null, ((LongVector) vector).values(), null);
        if (addedScale > 0) {
            decimals = rescaleDecimals(decimals, addedScale);
        }
        if (!shortDecimal) {
            return decimals;
        }
        checkFormat(decimals.high() == null, "a decimal exceeds its precision");
        return new LongVector(decimals.size(), decimals.low(), null);
    }

    private static Int128Vector decodeBigEndian(BytesVector bytes) {
        byte[] data = bytes.data();
        Int128VectorBuilder result = new Int128VectorBuilder(bytes.size());
        for (int i = 0; i < bytes.size(); i++) {
            int start = bytes.starts()[i];
            int length = bytes.lengths()[i];
            if (length > 0 && length <= Long.BYTES && start <= data.length - Long.BYTES) {
                long value = (long) BIG_ENDIAN_LONG.get(data, start) >> (Long.SIZE - Byte.SIZE * length);
                result.appendInt128(value >> 63, value);
            } else if (length > Long.BYTES && length <= 2 * Long.BYTES) {
                result.appendInt128(
                        (long) BIG_ENDIAN_LONG.get(data, start) >> (2 * Long.SIZE - Byte.SIZE * length),
                        (long) BIG_ENDIAN_LONG.get(data, start + length - Long.BYTES));
            } else {
                result.appendValue(Value.of(length == 0 ? BigInteger.ZERO : new BigInteger(data, start, length)));
            }
        }
        return result.build();
    }

    private static Int128Vector rescaleDecimals(Int128Vector decimals, int addedScale) {
        BigInteger factor = BigInteger.TEN.pow(addedScale);
        Int128VectorBuilder result = new Int128VectorBuilder(decimals.size());
        for (int i = 0; i < decimals.size(); i++) {
            result.appendValue(Value.of(
                    ((Value.Int128Value) decimals.getValue(i)).toBigInteger().multiply(factor)));
        }
        return result.build();
    }
}
