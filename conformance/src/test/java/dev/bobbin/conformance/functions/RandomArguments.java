package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.INTEGER;
import static dev.bobbin.core.type.SimpleType.INTERVAL_DAY_TO_SECOND;
import static dev.bobbin.core.type.SimpleType.INTERVAL_YEAR_TO_MONTH;
import static dev.bobbin.core.type.SimpleType.JSON;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.SMALLINT;
import static dev.bobbin.core.type.SimpleType.TINYINT;
import static dev.bobbin.core.type.SimpleType.UNKNOWN;
import static dev.bobbin.core.type.SimpleType.VARBINARY;
import static dev.bobbin.core.type.TimeUnits.MILLIS_PER_DAY;
import static dev.bobbin.core.type.TimeUnits.PICOS_PER_DAY;
import static dev.bobbin.core.type.TimeUnits.PICOS_PER_MINUTE;
import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.math.LongMath;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.functions.datetime.Moment;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.ValueLimits;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates types, and values that favor boundaries and the text that each function parses. */
final class RandomArguments {
    private static final List<Type> SIMPLE_TYPES = List.of(
            BOOLEAN,
            TINYINT,
            SMALLINT,
            INTEGER,
            BIGINT,
            BIGINT,
            REAL,
            DOUBLE,
            DATE,
            INTERVAL_YEAR_TO_MONTH,
            INTERVAL_DAY_TO_SECOND,
            VARBINARY,
            JSON,
            SimpleType.UUID,
            SimpleType.NUMBER,
            SimpleType.NUMBER,
            VARCHAR,
            VARCHAR);
    private static final List<String> ZONES = List.of(
            "UTC",
            "+05:30",
            "-08:00",
            "+14:00",
            "America/New_York",
            "Europe/Berlin",
            "Australia/Lord_Howe",
            "America/Sao_Paulo");
    private static final List<Double> SPECIAL_DOUBLES = List.of(
            0.0,
            -0.0,
            0.5,
            -0.5,
            1.0,
            -1.0,
            2.5,
            -2.5,
            0.1,
            1.005,
            1e-7,
            1e7,
            0.49999999999999994,
            0x1p31,
            0x1p63,
            -0x1p63,
            1e38,
            1e300,
            Double.MIN_VALUE,
            Double.NaN,
            Double.POSITIVE_INFINITY,
            Double.NEGATIVE_INFINITY);
    /** Leap days, month and ISO year ends, and days on which the zones above change their offsets. */
    private static final List<String> SPECIAL_DAYS = List.of(
            "1970-01-01",
            "1969-12-31",
            "2000-02-29",
            "2020-01-31",
            "2020-02-29",
            "2020-12-31",
            "2021-01-03",
            "2021-02-28",
            "2021-03-14",
            "2021-03-28",
            "2021-10-31",
            "2021-11-07",
            "2018-11-04");

    private static final Map<Pattern, List<String>> TEXTS_BY_PARAMETER = readTexts();

    private final SplittableRandom random;

    RandomArguments(SplittableRandom random) {
        this.random = random;
    }

    <T> T choose(List<? extends T> options) {
        return options.get(random.nextInt(options.size()));
    }

    Type createType(int depth) {
        return switch (random.nextInt(depth > 0 ? 16 : 13)) {
            case 0, 1 -> createDecimalType();
            case 2 -> new VarcharType(choose(List.of(1, 3, 10, 40)));
            case 3 -> new CharType(choose(List.of(1, 3, 12)));
            case 4 -> new TimeType(createPrecision(), random.nextBoolean());
            case 5, 6 -> new TimestampType(createPrecision(), random.nextBoolean());
            case 13 -> new ArrayType(createType(depth - 1));
            case 14 -> new MapType(createType(0), createType(depth - 1));
            case 15 ->
                random.nextBoolean()
                        ? RowType.of(List.of(createType(depth - 1), createType(0)))
                        : new RowType(List.of(
                                new RowType.Field("b", createType(depth - 1)), new RowType.Field("a", createType(0))));
            default -> choose(SIMPLE_TYPES);
        };
    }

    int createPrecision() {
        return choose(List.of(0, 1, 3, 3, 6, 7, 9, 12));
    }

    DecimalType createDecimalType() {
        int precision = choose(List.of(1, 3, 9, 15, 18, 19, 25, 38, 38));
        return new DecimalType(
                precision, random.nextInt(random.nextBoolean() ? precision + 1 : Math.min(precision + 1, 5)));
    }

    /** Returns a value or null. {@code parameter} is {@code name#index}, and selects the texts. */
    Value createValue(Type type, String parameter) {
        return type == UNKNOWN || random.nextInt(14) == 0 ? Value.NULL : createNonNullValue(type, parameter);
    }

    private Value createNonNullValue(Type type, String parameter) {
        return switch (type) {
            case BOOLEAN -> Value.of(random.nextBoolean());
            case DOUBLE -> Value.of(createDouble());
            case REAL -> Value.of((double) (float) createDouble());
            case TINYINT, SMALLINT, INTEGER, BIGINT -> Value.of(createInteger(Types.getBitCount(type)));
            case INTERVAL_YEAR_TO_MONTH -> Value.of(random.nextInt(-40, 40));
            case INTERVAL_DAY_TO_SECOND ->
                Value.of(random.nextInt(-40, 40) * choose(List.of(1L, 999L, 60_000L, 3_600_000L, MILLIS_PER_DAY)));
            case JSON ->
                ExpressionCompiler.evaluateConstant(
                        new Call("json_parse", List.of(new Literal(VARCHAR, Value.of(chooseText("json#value")))), JSON),
                        TrinoFunctions.createContext("UTC"));
            case SimpleType.UUID -> createBytes(16);
            case SimpleType.NUMBER -> new Value.BytesValue(Numbers.encode(createNumber()));
            case VARBINARY ->
                random.nextBoolean()
                        ? createBytes(choose(List.of(0, 1, 4, 8, 16, 33)))
                        : Value.of(chooseText(parameter));
            case VarcharType _, CharType _ -> createText(type, parameter);
            case DecimalType decimal -> createDecimal(decimal);
            case ArrayType array ->
                new Value.ArrayValue(Stream.generate(() -> createValue(array.elementType(), parameter))
                        .limit(random.nextInt(5))
                        .toList());
            case RowType row ->
                new Value.RowValue(row.getFieldTypes().stream()
                        .map(field -> createValue(field, parameter))
                        .toList());
            case MapType map -> createMap(map, parameter);
            default -> createDateTime(type);
        };
    }

    private long createInteger(int bitCount) {
        long maximum = Long.MAX_VALUE >> (Long.SIZE - bitCount);
        return switch (random.nextInt(8)) {
            case 0 -> choose(List.of(maximum, -maximum, -maximum - 1));
            case 1 -> random.nextLong() >> random.nextInt(Long.SIZE - bitCount, Long.SIZE);
            case 2 -> random.nextInt(-20, 70);
            default -> random.nextInt(-2, 6);
        };
    }

    private double createDouble() {
        return switch (random.nextInt(4)) {
            case 0 -> choose(SPECIAL_DOUBLES);
            case 1 -> random.nextInt(-20, 20) / 4.0;
            case 2 -> random.nextDouble();
            default -> random.nextGaussian() * Math.pow(10, random.nextInt(-3, 12));
        };
    }

    private Number createNumber() {
        if (random.nextBoolean()) {
            return createDouble();
        }
        return new BigDecimal(
                new BigInteger(createBytes(choose(List.of(1, 1, 4, 9, 20, 60))).value()), random.nextInt(-4, 30));
    }

    private Value createDecimal(DecimalType type) {
        BigInteger limit = BigInteger.TEN.pow(
                random.nextBoolean() ? type.precision() : random.nextInt(1, Math.min(type.precision(), 12) + 1));
        BigInteger magnitude = switch (random.nextInt(6)) {
            case 0 -> limit.subtract(BigInteger.ONE);
            case 1 -> limit.divide(BigInteger.TWO);
            case 2 -> BigInteger.valueOf(random.nextInt(3));
            default -> new BigInteger(1, createBytes(16).value()).mod(limit);
        };
        BigInteger unscaled = random.nextBoolean() ? magnitude : magnitude.negate();
        return type.isShort() ? Value.of(unscaled.longValue()) : Value.of(unscaled);
    }

    private Value.BytesValue createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return new Value.BytesValue(bytes);
    }

    private Value createText(Type type, String parameter) {
        int[] characters = chooseText(parameter)
                .codePoints()
                .limit(ValueLimits.getLength(type))
                .toArray();
        String text = new String(characters, 0, characters.length);
        return Value.of(type instanceof CharType ? text.replaceFirst(" +\\z", "") : text);
    }

    private String chooseText(String parameter) {
        return choose(TEXTS_BY_PARAMETER.entrySet().stream()
                .filter(entry -> entry.getKey().matcher(parameter).matches())
                .findFirst()
                .orElseThrow()
                .getValue());
    }

    private Value createMap(MapType type, String parameter) {
        List<Value> keys = new ArrayList<>();
        for (int i = random.nextInt(4); i > 0 && type.keyType() != UNKNOWN; i--) {
            Value key = createNonNullValue(type.keyType(), parameter);
            if (!key.toString().matches("(?s).*(NullValue|NaN).*")
                    && keys.stream().allMatch(other -> ValueOrder.compare(type.keyType(), key, other) != 0)) {
                keys.add(key);
            }
        }
        return new Value.MapValue(
                keys,
                keys.stream().map(_ -> createValue(type.valueType(), parameter)).toList());
    }

    private Value createDateTime(Type type) {
        long epochDay = random.nextBoolean()
                ? LocalDate.parse(choose(SPECIAL_DAYS)).toEpochDay()
                : random.nextInt(3000, 25_000);
        long picosOfDay = choose(List.of(
                0L, PICOS_PER_DAY - 1, random.nextInt(16) * 30L * PICOS_PER_MINUTE, random.nextLong(PICOS_PER_DAY)));
        int precision = type instanceof TimeType time
                ? time.precision()
                : type instanceof TimestampType timestamp ? timestamp.precision() : 0;
        Output out = Output.create(type);
        Moment.ofLocalTime(
                        epochDay,
                        picosOfDay - picosOfDay % LongMath.pow(10, 12 - precision),
                        TimeZones.getKey(choose(ZONES)))
                .write(out);
        return out.build().getValue(0);
    }

    /** Reads sections of texts. A header {@code ## regex} names the parameters that a section is for; the first match wins. */
    private static Map<Pattern, List<String>> readTexts() {
        Map<Pattern, List<String>> sections = new LinkedHashMap<>();
        List<String> section = new ArrayList<>();
        try {
            for (String line : Resources.readLines(Resources.getResource("function-argument-texts.txt"), UTF_8)) {
                if (line.startsWith("## ")) {
                    section = new ArrayList<>();
                    sections.put(Pattern.compile(line.substring(3)), section);
                } else {
                    Splitter.on('¦').split(line.replace("⏎", "\n")).forEach(section::add);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sections;
    }
}
