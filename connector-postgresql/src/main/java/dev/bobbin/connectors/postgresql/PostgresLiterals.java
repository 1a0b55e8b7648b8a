package dev.bobbin.connectors.postgresql;

import com.google.common.base.Utf8;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes values as PostgreSQL's literals. */
final class PostgresLiterals {
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    /** PostgreSQL does not accept the ISO spelling of other years. */
    private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();

    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private PostgresLiterals() {}

    /** Returns empty for a value that PostgreSQL rejects or compares differently. */
    static Optional<String> formatLiteral(Type type, Value value) {
        return Optional.ofNullable(
                switch (value) {
                    case Value.NullValue _ -> "NULL";
                    case Value.BooleanValue(boolean flag) -> String.valueOf(flag);
                    case Value.LongValue(long number) when Types.isIntegral(type) -> String.valueOf(number);
                    case Value.LongValue(long unscaled)
                    when type instanceof DecimalType decimal ->
                        BigDecimal.valueOf(unscaled, decimal.scale()).toPlainString();
                    case Value.Int128Value unscaled
                    when type instanceof DecimalType decimal ->
                        new BigDecimal(unscaled.toBigInteger(), decimal.scale()).toPlainString();
                    case Value.BytesValue(byte[] bytes)
                    when type == SimpleType.NUMBER && Numbers.decode(bytes) instanceof BigDecimal finite ->
                        "'%s'::numeric".formatted(finite);
                    case Value.DoubleValue(double number)
                    when !Double.isNaN(number) -> "'%s'::float8".formatted(number);
                    case Value.LongValue(long day)
                    when type == SimpleType.DATE && hasFourDigitYear(day) ->
                        "'%s'::date".formatted(LocalDate.ofEpochDay(day));
                    case Value.LongValue(long micros)
                    when type instanceof TimestampType timestamp -> formatTimestamp(timestamp, micros);
                    case Value.Int128Value(long micros, long low)
                    when type instanceof TimestampType timestamp && low >>> 32 == 0 ->
                        formatTimestamp(timestamp, micros);
                    case Value.BytesValue(byte[] bytes)
                    when type == SimpleType.UUID ->
                        "'%s'::uuid".formatted(HexFormat.of().formatHex(bytes));
                    case Value.BytesValue(byte[] bytes)
                    when type == SimpleType.VARBINARY ->
                        "decode('%s', 'hex')".formatted(HexFormat.of().formatHex(bytes));
                    case Value.BytesValue text
                    when type instanceof VarcharType || type instanceof CharType -> formatText(text);
                    default -> null;
                });
    }

    private static boolean hasFourDigitYear(long day) {
        return day >= FIRST_DAY && day <= LAST_DAY;
    }

    private static @Nullable String formatTimestamp(TimestampType type, long micros) {
        return hasFourDigitYear(Math.floorDiv(micros, MICROS_PER_DAY))
                ? "'%s'::%s"
                        .formatted(
                                Instant.EPOCH.plus(micros, ChronoUnit.MICROS),
                                type.withZone() ? "timestamptz" : "timestamp")
                : null;
    }

    /** The meaning of an escape string does not depend on {@code standard_conforming_strings}. */
    private static @Nullable String formatText(Value.BytesValue value) {
        String text = value.toString();
        return Utf8.isWellFormed(value.value()) && text.indexOf('\0') < 0
                ? "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'"
                : null;
    }
}
