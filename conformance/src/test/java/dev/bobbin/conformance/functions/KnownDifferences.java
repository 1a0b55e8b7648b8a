package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.SimpleType.JSON;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether Bobbin's result is acceptable, given Trino's. docs/functions.md lists the exceptions. */
final class KnownDifferences {
    /** Patterns of {@code name[argument types] -> type (arguments)}. */
    private static final List<Pattern> EXCLUDED_CASES = Stream.of(
                    // Trino's time of day is a second too early before 1970, and its offset is wrong in the hours after
                    // a transition.
                    "\\$cast.*timestamp.* -> .*time\\(.*1969-12-31.*",
                    "\\$cast.*timestamp.*zone.* -> .*time\\(\\d+\\) with time zone.*(America|Europe|Australia)/.*",
                    // Trino misses these overflows.
                    "\\$cast.*decimal.*-9223372036854775808.*",
                    "(slice|width_bucket).*9223372036854775807.*",
                    // A time that rounds up to midnight moves to the next day.
                    "\\$cast.*time\\(.* -> .*timestamp.*59:59\\.9.*",
                    // Trino keeps duplicates if the second array is empty.
                    "array_except.*, \\[]\\)",
                    // Bobbin ignores surrounding spaces, and the padding of a CHAR path.
                    "\\$cast.*char.* -> .*(decimal|time\\().*' \\d.*",
                    "json_\\w+\\[[^,]*, char.*",
                    // Bobbin accepts every offset format of a TIME literal.
                    "\\$cast.*char.* -> .*time\\(.*(-08|\\+0530).*",
                    // Bobbin converts any JSON number to BOOLEAN.
                    "\\$cast.*json.*boolean.*12345678901234567890.*",
                    // Bobbin checks these arguments even when the result does not need them.
                    "from_utf8\\[varbinary, \\w*int\\w*].*, (-\\d+|\\d{5,})\\)",
                    "json_array_contains.*(NaN|Infinity)\\)")
            .map(regex -> Pattern.compile(regex, Pattern.DOTALL))
            .toList();

    private KnownDifferences() {}

    static boolean allowsResolution(String name, List<Type> types) {
        // Trino resolves casts between JSON and containers of any type, and fails when it executes those that Bobbin
        // refuses.
        return name.equals(Operators.CAST)
                && types.contains(JSON)
                && types.toString().matches(".*(row|map)\\(.*");
    }

    /** Returns whether Trino would allocate gigabytes where Bobbin applies its limit on the size of a value. */
    static boolean isTooExpensiveForTrino(String name, List<Value> arguments) {
        return name.matches("[lr]pad|repeat")
                && arguments.get(1) instanceof Value.LongValue(long count)
                && count > 10_000;
    }

    static boolean isAcceptableResult(
            Call call, List<Value> arguments, ScalarFuzzer.Result expected, ScalarFuzzer.Result actual) {
        if (actual.hasFailed() && actual.errorName().startsWith("internal")) {
            return false;
        }
        String description = call.name() + Expressions.getTypes(call.arguments()) + " -> " + call.type() + " "
                + ValueComparison.format(
                        RowType.of(Expressions.getTypes(call.arguments())), new Value.RowValue(arguments));
        if (EXCLUDED_CASES.stream()
                .anyMatch(pattern -> pattern.matcher(description).matches())) {
            return true;
        }
        if (expected.hasFailed()) {
            return expected.errorName().equals(TrinoFunctions.INTERNAL_ERROR)
                    || (actual.hasFailed()
                            ? isCaughtByTry(expected) == isCaughtByTry(actual)
                            : arguments.contains(Value.NULL) || isAnsweredOnlyByBobbin(call));
        }
        if (actual.hasFailed()) {
            // Bobbin validates all bins. Trino misses some overflows of decimal quotients and casts, and returns
            // wrapped values.
            return call.name().equals("width_bucket")
                    ? call.arguments().size() == 2
                    : call.type() instanceof DecimalType type && exceedsPrecision(call, arguments, type);
        }
        return ValueComparison.areSame(call.type(), expected.value(), actual.value());
    }

    private static boolean isCaughtByTry(ScalarFuzzer.Result error) {
        return error.errorName()
                .matches("DIVISION_BY_ZERO|INVALID_(CAST|FUNCTION)_ARGUMENT|NUMERIC_VALUE_OUT_OF_RANGE");
    }

    /** Returns whether Trino refuses some arguments for which the result is well defined, as when an intermediate value overflows. */
    private static boolean isAnsweredOnlyByBobbin(Call call) {
        return (call.name().matches("\\$(add|subtract|multiply|divide|modulus)|mod")
                        && call.type() instanceof DecimalType)
                || call.name().matches("round|strpos|contains|date_add|parse_(presto_)?data_size");
    }

    private static boolean exceedsPrecision(Call call, List<Value> operands, DecimalType type) {
        if (!call.name().matches("\\$(divide|cast)")
                || !call.arguments().stream().map(Expression::type).allMatch(Types::isNumeric)) {
            return false;
        }
        double[] numbers = IntStream.range(0, operands.size())
                .mapToDouble(i -> Double.parseDouble(
                        ValueComparison.format(call.arguments().get(i).type(), operands.get(i))))
                .toArray();
        return Math.abs(numbers[0] / (numbers.length > 1 ? numbers[1] : 1))
                >= Math.pow(10, type.precision() - type.scale());
    }
}
