package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.SimpleType.JSON;
import static dev.bobbin.core.type.VarcharType.VARCHAR;

import dev.bobbin.conformance.functions.ScalarFuzzer.Result;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the expected result of a cast: Trino's, or that of equivalent calls where Trino is wrong or refuses the value. */
record ExpectedCasts(TrinoFunctions trino) {
    Result computeResult(Type source, Type target, Value value) {
        Result result = trino.castValue(source, target, value);
        return switch (value) {
            case Value.NullValue _ -> result;
            case Value.ArrayValue(List<Value> elements)
            when target instanceof ArrayType array ->
                correctContainer(
                        result,
                        elements,
                        _ -> ((ArrayType) source).elementType(),
                        _ -> array.elementType(),
                        values -> Result.ofValue(new Value.ArrayValue(values)));
            case Value.RowValue(List<Value> fields)
            when target instanceof RowType row ->
                correctContainer(
                        result,
                        fields,
                        ((RowType) source).getFieldTypes()::get,
                        row.getFieldTypes()::get,
                        values -> Result.ofValue(new Value.RowValue(values)));
            case Value.MapValue map
            when target instanceof MapType mapType -> correctMap(result, (MapType) source, mapType, map);
            case Value.BytesValue text -> correctText(result, source, target, text.toString());
            default -> correctScalar(result, source, target, value);
        };
    }

    /** Keeps Trino's {@code result} for the container unless that of one of its {@code children} is corrected. */
    private Result correctContainer(
            Result result,
            List<Value> children,
            IntFunction<Type> sources,
            IntFunction<Type> targets,
            Function<List<Value>, Result> constructor) {
        List<Result> results = IntStream.range(0, children.size())
                .mapToObj(i -> computeResult(sources.apply(i), targets.apply(i), children.get(i)))
                .toList();
        if (IntStream.range(0, children.size())
                .allMatch(i ->
                        results.get(i).equals(trino.castValue(sources.apply(i), targets.apply(i), children.get(i))))) {
            return result;
        }
        return results.stream()
                .filter(Result::hasFailed)
                .findFirst()
                .orElseGet(() ->
                        constructor.apply(results.stream().map(Result::value).toList()));
    }

    private Result correctMap(Result result, MapType source, MapType target, Value.MapValue map) {
        int size = map.keys().size();
        return correctContainer(
                result,
                Stream.concat(map.keys().stream(), map.values().stream()).toList(),
                i -> i < size ? source.keyType() : source.valueType(),
                i -> i < size ? target.keyType() : target.valueType(),
                values -> values.stream().limit(size).distinct().count() < size
                        ? Result.ofError("INVALID_CAST_ARGUMENT")
                        : Result.ofValue(new Value.MapValue(values.subList(0, size), values.subList(size, 2 * size))));
    }

    private Result correctText(Result result, Type source, Type target, String text) {
        if (!result.hasFailed()) {
            return result;
        }
        if (source == JSON && target.toString().matches("(array\\(|map\\(varchar, )*boolean\\)*")) {
            // Trino refuses a number beyond BIGINT.
            return trino.castValue(JSON, target, Value.of(text.replaceAll("(?<![\"\\d.])[1-9]\\d{19,}", "1")));
        }
        if (!(source instanceof VarcharType || source instanceof CharType)) {
            return result;
        }
        return switch (target) {
            case DecimalType _ -> trino.castText(text.strip(), target);
            case TimeType _ ->
                trino.castText(
                        text.strip()
                                .replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2")
                                .replaceFirst("[+-]\\d\\d$", "$0:00"),
                        target);
            case TimestampType _ -> trino.castText(text.replaceFirst("(\\.\\d{12})\\d+", "$1"), target);
            case CharType _ -> trino.castText(text, target);
            default -> result;
        };
    }

    private Result correctScalar(Result result, Type source, Type target, Value value) {
        String text = ValueComparison.format(source, value);
        return switch (target) {
            // Trino misses some overflows.
            case DecimalType decimal
            when Types.isNumeric(source) && !result.hasFailed() && exceedsPrecision(new BigDecimal(text), decimal) ->
                Result.ofError("NUMERIC_VALUE_OUT_OF_RANGE");
            case TimeType time
            when source instanceof TimestampType timestamp -> computeTimeOfDay(timestamp, time, value);
            // Trino fails if rounding carries into the milliseconds.
            case TimestampType(int precision, boolean withZone)
            when withZone && source instanceof TimestampType && result.hasFailed() ->
                castInTwoSteps(source, new TimestampType(precision, false), target, value);
            // Trino stays on the same day if a time rounds up to midnight of UTC.
            case TimestampType timestamp
            when timestamp.withZone()
                    && source instanceof TimeType time
                    && time.withZone()
                    && time.precision() > timestamp.precision() ->
                castInTwoSteps(source, new TimestampType(time.precision(), true), target, value);
            default -> result;
        };
    }

    private Result castInTwoSteps(Type source, Type intermediate, Type target, Value value) {
        Result first = trino.castValue(source, intermediate, value);
        return first.hasFailed() ? first : trino.castValue(intermediate, target, first.value());
    }

    /** Trino's time of day is a second too early before 1970, and its offset is wrong in the hours after a transition. */
    private Result computeTimeOfDay(TimestampType source, TimeType target, Value value) {
        String time = ValueComparison.format(source, value).replaceFirst("\\S+ (\\S+).*", "$1");
        if (!source.withZone()) {
            return trino.castValue(
                    source,
                    target,
                    trino.castText(ValueComparison.format(source, value).replace("1969-", "1970-"), source)
                            .value());
        }
        Value offset = trino.callFunction("format_datetime", List.of(source, VARCHAR), List.of(value, Value.of("ZZ")))
                .value();
        return trino.castText(target.withZone() ? time + offset : time, target);
    }

    static boolean exceedsPrecision(BigDecimal number, DecimalType type) {
        return number.abs().compareTo(BigDecimal.TEN.pow(type.precision() - type.scale())) >= 0;
    }
}
