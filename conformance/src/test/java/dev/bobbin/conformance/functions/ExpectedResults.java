package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static java.math.RoundingMode.HALF_UP;

import dev.bobbin.conformance.functions.ScalarFuzzer.Result;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the expected result of one call without Bobbin's functions. It is Trino's, except for the differences that
 * docs/functions.md lists. There it comes from an equivalent call that Trino answers correctly, or from the JDK.
 */
record ExpectedResults(TrinoFunctions trino, Call call, List<Value> arguments) {
    /** Beyond the length of every generated text and array. */
    private static final long MAX_INDEX = 1_000_000;
    /** Beyond the digits of every exact number. */
    private static final int MAX_SCALE = 40;

    /** Returns the expected result, given Trino's {@code result}. */
    Result correctResult(Result result) {
        if (arguments.contains(Value.NULL)) {
            return result;
        }
        if (call.name().equals(Operators.CAST)) {
            return new ExpectedCasts(trino).computeResult(getTypes().getFirst(), call.type(), arguments.getFirst());
        }
        if (call.name().matches("\\$(add|subtract|multiply|divide|modulus)|mod")
                && call.type() instanceof DecimalType type) {
            return correctDecimal(result, type);
        }
        return result.hasFailed() ? correctError(result) : correctValue(result);
    }

    /** Trino fails if an intermediate value overflows, and misses some overflows of quotients. */
    private Result correctDecimal(Result result, DecimalType type) {
        BigDecimal left = parseNumber(0);
        BigDecimal right = parseNumber(1);
        if (right.signum() == 0 && call.name().matches("\\$(divide|modulus)|mod")) {
            return result;
        }
        BigDecimal exact = switch (call.name()) {
            case Operators.ADD -> left.add(right);
            case Operators.SUBTRACT -> left.subtract(right);
            case Operators.MULTIPLY -> left.multiply(right);
            case Operators.DIVIDE -> left.divide(right, type.scale(), HALF_UP);
            default -> left.remainder(right);
        };
        BigDecimal rounded = exact.setScale(type.scale(), HALF_UP);
        if (ExpectedCasts.exceedsPrecision(rounded, type)) {
            return Result.ofError("NUMERIC_VALUE_OUT_OF_RANGE");
        }
        return result.hasFailed() ? trino.castText(rounded.toPlainString(), type) : result;
    }

    private Result correctValue(Result result) {
        return switch (call.name()) {
            case "array_except" ->
                arguments.get(1).equals(new Value.ArrayValue(List.of()))
                        ? trino.callFunction("array_distinct", List.of(call.type()), List.of(result.value()))
                        : result;
            case "slice" -> callWithSmallIndexes();
            case "from_utf8" -> {
                // Trino validates the replacement only if it needs one, and only its low 32 bits.
                boolean isInvalid = callWithArgument(0, new Value.BytesValue(new byte[] {-1}))
                                .hasFailed()
                        || (arguments.getLast() instanceof Value.LongValue(long codePoint) && codePoint < 0);
                yield isInvalid ? Result.ofError("INVALID_FUNCTION_ARGUMENT") : result;
            }
            // Trino does not read the JSON text if the number is not finite. No generated array contains pi.
            case "json_array_contains" ->
                arguments.get(1) instanceof Value.DoubleValue(double number) && !Double.isFinite(number)
                        ? callWithArgument(1, Value.of(Math.PI))
                        : result;
            case "width_bucket" ->
                hasInvalidBins() || ((Value.LongValue) result.value()).value() < 0
                        ? Result.ofError("INVALID_FUNCTION_ARGUMENT")
                        : result;
            default -> result;
        };
    }

    private Result correctError(Result error) {
        boolean isInternal = error.errorName().equals(TrinoFunctions.INTERNAL_ERROR);
        return switch (call.name()) {
            case "slice", "split_part", "strpos", "substr", "substring" -> callWithSmallIndexes();
            case "element_at" -> getTypes().getFirst() instanceof ArrayType ? callWithSmallIndexes() : error;
            case "bitwise_right_shift" ->
                callWithArgument(1, Value.of(parseNumber(1).longValue() % Long.SIZE));
            // HMAC pads its key with zeros.
            case "hmac_md5", "hmac_sha1", "hmac_sha256", "hmac_sha512" ->
                arguments.get(1).equals(Value.of("")) ? callWithArgument(1, Value.of("\0")) : error;
            case "parse_data_size", "parse_presto_data_size" ->
                callWithArgument(
                        0, Value.of(arguments.getFirst().toString().replaceFirst("(?<=\\d) +(?=\\p{Alpha})", "")));
            case "json_extract", "json_extract_scalar", "json_size" ->
                trino.callFunction(call.name(), List.of(getTypes().getFirst(), VARCHAR), arguments);
            case "round" ->
                arguments.size() == 2 && !(arguments.getFirst() instanceof Value.DoubleValue) ? roundExactly() : error;
            case "contains" -> arguments.getFirst() instanceof Value.ArrayValue array ? compareElements(array) : error;
            case "reverse" -> call.type() instanceof CharType type ? reversePaddedText(type) : error;
            case "to_base" ->
                isInternal
                        ? Result.ofValue(Value.of(parseNumber(0)
                                .toBigInteger()
                                .toString(parseNumber(1).intValue())))
                        : error;
            default -> error;
        };
    }

    private Result roundExactly() {
        int scale = Math.clamp(
                parseNumber(1).longValue(),
                -MAX_SCALE,
                Math.max(MAX_SCALE, parseNumber(0).scale()));
        return trino.castText(
                parseNumber(0).setScale(scale, HALF_UP).stripTrailingZeros().toPlainString(), call.type());
    }

    /** Returns the three-valued OR of the equalities of the elements and the second argument. */
    private Result compareElements(Value.ArrayValue array) {
        List<Type> types = List.of(
                ((ArrayType) getTypes().getFirst()).elementType(), getTypes().get(1));
        List<Result> equalities = array.elements().stream()
                .map(element -> trino.callFunction(Operators.EQUAL, types, List.of(element, arguments.get(1))))
                .toList();
        boolean isFound = equalities.contains(Result.ofValue(Value.of(true)));
        return Result.ofValue(
                !isFound && equalities.contains(Result.ofValue(Value.NULL)) ? Value.NULL : Value.of(isFound));
    }

    private Result reversePaddedText(CharType type) {
        String text = arguments.getFirst().toString();
        String padding = " ".repeat(type.length() - text.codePointCount(0, text.length()));
        return trino.castText(padding + new StringBuilder(text).reverse(), type);
    }

    /** Trino validates only the bins that its binary search reads. */
    private boolean hasInvalidBins() {
        if (!(arguments.get(1) instanceof Value.ArrayValue(List<Value> bins))) {
            return false;
        }
        double previous = Double.NEGATIVE_INFINITY;
        for (Value bin : bins) {
            double bound = Value.isNull(bin)
                    ? Double.NaN
                    : Double.parseDouble(
                            ValueComparison.format(((ArrayType) getTypes().get(1)).elementType(), bin));
            if (!Double.isFinite(bound) || bound < previous) {
                return true;
            }
            previous = bound;
        }
        return false;
    }

    /** Trino converts indexes and lengths to 32 bits, or adds them without an overflow check. */
    private Result callWithSmallIndexes() {
        return trino.callFunction(
                call.name(),
                getTypes(),
                arguments.stream()
                        .map(argument -> argument instanceof Value.LongValue(long index)
                                ? Value.of(Math.clamp(index, -MAX_INDEX, MAX_INDEX))
                                : argument)
                        .toList());
    }

    private Result callWithArgument(int index, Value value) {
        List<Value> replaced = new ArrayList<>(arguments);
        replaced.set(index, value);
        return trino.callFunction(call.name(), getTypes(), replaced);
    }

    private BigDecimal parseNumber(int index) {
        return new BigDecimal(ValueComparison.format(getTypes().get(index), arguments.get(index)));
    }

    private List<Type> getTypes() {
        return Expressions.getTypes(call.arguments());
    }
}
