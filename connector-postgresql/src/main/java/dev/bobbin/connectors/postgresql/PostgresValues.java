package dev.bobbin.connectors.postgresql;

import com.google.common.base.CharMatcher;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.expression.CompiledProjection;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.TableHandle;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalQuery;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the values of a result set. */
final class PostgresValues {
    private static final DateTimeFormatter BC_FORMAT = new DateTimeFormatterBuilder()
            .appendPattern("yyyy-MM-dd[ ")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .optionalEnd()
            .optionalStart()
            .appendOffset("+HH:mm:ss", "Z")
            .optionalEnd()
            .appendPattern(" G")
            .toFormatter(Locale.ENGLISH);

    private static final CharMatcher INSIGNIFICANT_CHARACTERS = CharMatcher.anyOf("-0.");

    interface ValueReader {
        /** @throws ArithmeticException if the type cannot hold the value */
        Value readValue(ResultSet row, int index) throws SQLException;
    }

    private interface Getter<T> {
        @Nullable
        T getValue(ResultSet row, int index) throws SQLException;
    }

    private PostgresValues() {}

    static ValueReader createReader(Type type) {
        return switch (type) {
            case SimpleType.BOOLEAN -> mapValues(ResultSet::getBoolean, flag -> Value.of((boolean) flag));
            case SimpleType.SMALLINT, SimpleType.INTEGER, SimpleType.BIGINT ->
                mapValues(ResultSet::getLong, number -> Value.of((long) number));
            case SimpleType.REAL -> mapValues(ResultSet::getFloat, number -> Value.of(number.doubleValue()));
            case SimpleType.DOUBLE -> mapValues(ResultSet::getDouble, number -> Value.of((double) number));
            case SimpleType.VARBINARY -> mapValues(ResultSet::getBytes, Value.BytesValue::new);
            case SimpleType.UUID ->
                mapTexts(text -> new Value.BytesValue(HexFormat.of().parseHex(text.replace("-", ""))));
            case SimpleType.JSON -> createJsonReader();
            case SimpleType.DATE -> mapTemporals(LocalDate.class, LocalDate::from, PostgresValues::toDate);
            case VarcharType _ -> mapTexts(Value::of);
            case CharType _ -> mapTexts(text -> Value.of(CharMatcher.is(' ').trimTrailingFrom(text)));
            case DecimalType decimal ->
                mapValues((row, index) -> row.getBigDecimal(index), number -> toDecimal(decimal, number));
            case SimpleType.NUMBER -> mapTexts(PostgresValues::toNumber);
            case TimeType _ -> mapTemporals(LocalTime.class, LocalTime::from, PostgresValues::toTime);
            case TimestampType timestamp
            when timestamp.withZone() ->
                mapTemporals(
                        OffsetDateTime.class,
                        OffsetDateTime::from,
                        time -> new Value.Int128Value(toEpochMicros(time), 0));
            case TimestampType _ ->
                mapTemporals(
                        LocalDateTime.class,
                        LocalDateTime::from,
                        time -> Value.of(toEpochMicros(time.atOffset(ZoneOffset.UTC))));
            case ArrayType array -> createArrayReader(createReader(array.elementType()));
            default -> throw new IllegalArgumentException("No PostgreSQL column has the type " + type);
        };
    }

    static boolean canBeUnreadable(Type type) {
        return type == SimpleType.DATE
                || type instanceof DecimalType
                || type == SimpleType.NUMBER
                || type instanceof TimeType
                || type instanceof TimestampType
                || type == SimpleType.JSON
                || type instanceof ArrayType;
    }

    static StandardErrorCode getErrorCode(Type type) {
        return Types.isNumeric(type) || type == SimpleType.NUMBER
                ? StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE
                : StandardErrorCode.NOT_SUPPORTED;
    }

    /** The message omits the value, which may be in a row that the user must not see. */
    static String describeUnreadableValue(TableHandle table, Column column) {
        return "Column %s of %s has a value that %s cannot hold".formatted(column.name(), table, column.type());
    }

    static long estimateSizeBytes(Value value) {
        return Long.BYTES
                + switch (value) {
                    case Value.BytesValue(byte[] bytes) -> bytes.length;
                    case Value.ArrayValue(List<Value> elements) ->
                        elements.stream()
                                .mapToLong(PostgresValues::estimateSizeBytes)
                                .sum();
                    default -> Long.BYTES;
                };
    }

    private static <T> ValueReader mapValues(Getter<T> getter, Function<T, Value> converter) {
        return (row, index) -> {
            T value = getter.getValue(row, index);
            return value == null || row.wasNull() ? Value.NULL : converter.apply(value);
        };
    }

    private static ValueReader mapTexts(Function<String, Value> converter) {
        return mapValues(ResultSet::getString, converter);
    }

    private static <T> ValueReader mapTemporals(Class<T> type, TemporalQuery<T> query, Function<T, Value> converter) {
        return mapValues(
                (row, index) -> {
                    try {
                        return row.getObject(index, type);
                    } catch (DateTimeException _) {
                        // The driver validates the day before it applies the era, so it rejects every February 29 BC.
                        return BC_FORMAT.parse(row.getString(index), query);
                    }
                },
                converter);
    }

    private static ValueReader createJsonReader() {
        CompiledProjection parser = ExpressionCompiler.compileAll(
                List.of(new Expression.Call(
                        "json_parse",
                        List.of(new Expression.ColumnReference(0, VarcharType.VARCHAR)),
                        SimpleType.JSON)),
                new EvaluationContext(Session.of("postgresql", null, null, 0), 0));
        return mapTexts(text -> {
            try {
                return parser.evaluate(new Batch(1, Vector.of(VarcharType.VARCHAR, List.of(Value.of(text)))))
                        .getColumn(0)
                        .getValue(0);
            } catch (BobbinException e) {
                if (e.getFailure().type() != ErrorType.USER_ERROR) {
                    throw e;
                }
                throw new ArithmeticException("The JSON value exceeds a limit of the parser");
            }
        });
    }

    private static ValueReader createArrayReader(ValueReader elementReader) {
        return (row, index) -> {
            var array = row.getArray(index);
            if (array == null) {
                return Value.NULL;
            }
            // A column's type does not fix the dimensions. Optional bounds precede the braces, as in
            // [0:1][1:1]={{1},{2}}.
            String text = row.getString(index);
            if (text.startsWith("{{", text.indexOf('{'))) {
                throw new ArithmeticException("The array has several dimensions");
            }
            List<Value> elements = new ArrayList<>();
            try (ResultSet entries = array.getResultSet()) {
                while (entries.next()) {
                    elements.add(elementReader.readValue(entries, 2));
                }
            }
            return new Value.ArrayValue(elements);
        };
    }

    private static Value toDecimal(DecimalType type, BigDecimal number) {
        BigDecimal scaled = number.setScale(type.scale(), RoundingMode.UNNECESSARY);
        if (scaled.precision() > type.precision()) {
            throw new ArithmeticException("The number has too many digits");
        }
        return type.isShort() ? Value.of(scaled.unscaledValue().longValue()) : Value.of(scaled.unscaledValue());
    }

    private static Value toNumber(String text) {
        if (CharMatcher.inRange('0', '9').countIn(INSIGNIFICANT_CHARACTERS.trimFrom(text)) > Numbers.MAX_PRECISION) {
            throw new ArithmeticException("The number has too many digits");
        }
        return new Value.BytesValue(Numbers.encode(Numbers.parse(text)));
    }

    /** The driver returns infinity as a date that overflows here. */
    private static Value toDate(LocalDate date) {
        int epochDay = Math.toIntExact(date.toEpochDay());
        return Value.of(epochDay);
    }

    private static Value toTime(LocalTime time) {
        if (time.equals(LocalTime.MAX)) {
            throw new ArithmeticException("The time is 24:00:00");
        }
        return Value.of(time.toNanoOfDay() * 1000);
    }

    /** The driver returns infinity as a time that overflows here. */
    private static long toEpochMicros(OffsetDateTime time) {
        return Math.addExact(
                Math.multiplyExact(time.toEpochSecond(), 1_000_000), time.getLong(ChronoField.MICRO_OF_SECOND));
    }
}
