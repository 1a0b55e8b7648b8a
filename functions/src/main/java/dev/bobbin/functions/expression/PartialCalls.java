package dev.bobbin.functions.expression;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Decides whether a call can reject ordinary values, which queries guard against with a filter or a join. Every function and
 * cast can, unless it is listed here.
 */
final class PartialCalls {
    /** These fail only on an overflow or a size limit. */
    private static final Set<String> TOTAL_FUNCTIONS = splitNames("""
            $add $subtract $multiply $negate $equal $not_equal $not_distinct $call_site $row_value $speculative $unchecked $in_range
            $pattern_locate abs acos asin atan atan2 cbrt ceiling cos cosh degrees exp floor is_finite is_infinite is_nan ln log log10 log2 power
            radians round sign sin sinh sqrt tan tanh truncate bitwise_and bitwise_not bitwise_or bitwise_xor
            concat concat_ws ends_with length lower ltrim replace reverse rtrim starts_with substring trim upper
            crc32 md5 sha1 sha256 sha512 to_base64 to_hex to_utf8 url_encode xxhash64 json_format
            day_of_week day_of_year hour last_day_of_month millisecond minute second to_iso8601 to_milliseconds to_unixtime
            week year_of_week timezone timezone_hour timezone_minute
            all_match any_match array_distinct cardinality filter flatten map_keys map_values none_match transform transform_values
            contains murmur3 translate""");

    /** These reject only values of their first argument, which is a unit. */
    private static final Set<String> UNIT_FUNCTIONS = splitNames("date_add date_diff date_trunc");

    /** These accept any value of their first argument. */
    private static final Set<String> OPTION_FUNCTIONS = splitNames("""
            $at_time_zone $like at_timezone with_timezone date_format format_datetime lpad rpad split split_part strpos
            regexp_count regexp_extract regexp_extract_all regexp_like regexp_replace regexp_split json_extract json_extract_scalar
            from_unixtime from_utf8""");

    private static final Set<String> GUARDED_FUNCTIONS = splitNames("""
            $divide $modulus $subscript date date_parse parse_datetime from_iso8601_date from_iso8601_timestamp
            from_iso8601_timestamp_nanos json_parse from_base from_base32 from_base64 from_base64url from_hex""");

    private PartialCalls() {}

    static boolean needsGuard(Call call) {
        if (!call.name().equals(Operators.CAST)) {
            return GUARDED_FUNCTIONS.contains(call.name()) && isPartial(call);
        }
        Type source = call.arguments().getFirst().type();
        return isPartial(call) && (Types.isText(source) || source == SimpleType.JSON || hasSmallRange(call.type()));
    }

    /** A decimal result with fewer than 38 digits has the precision that its operands need. */
    static boolean canOverflow(Call call) {
        Type type = call.type();
        boolean isBounded = type instanceof DecimalType decimal
                ? decimal.precision() == DecimalType.MAX_PRECISION
                : !Types.isFloatingPoint(type);
        return switch (call.name()) {
            case Operators.ADD, Operators.SUBTRACT, Operators.MULTIPLY, "round" -> isBounded;
            case Operators.NEGATE, "abs" -> isBounded && !(type instanceof DecimalType);
            case Operators.DIVIDE ->
                isBounded
                        && (!Types.isIntegral(type)
                                || call.arguments().getLast().equals(new Literal(type, Value.of(-1))));
            case Operators.CAST -> isNarrowingCast(call.arguments().getFirst().type(), type);
            case Operators.IN_SESSION -> canOverflow(SessionOverride.parse(call).call());
            case "date_add", "from_unixtime" -> true;
            default -> false;
        };
    }

    private static boolean isNarrowingCast(Type source, Type target) {
        return anyElementMatches(
                source,
                target,
                (from, to) -> Types.isNumeric(from)
                        && Types.isNumeric(to)
                        && !Types.isFloatingPoint(to)
                        && !from.equals(to)
                        && !Types.isExactWidening(from, to));
    }

    private static boolean hasSmallRange(Type type) {
        return type == SimpleType.TINYINT || type == SimpleType.SMALLINT;
    }

    /** An invalid literal fails for every row, so no guard can have excluded it. */
    static boolean isPartial(Call call) {
        if (CallProperties.neverFails(call)) {
            return false;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case Operators.DIVIDE, Operators.MODULUS, "mod" ->
                !Types.isFloatingPoint(call.type())
                        && !(arguments.get(1) instanceof Literal divisor && !isZero(divisor.value()));
            case Operators.CAST, "date" ->
                anyElementMatches(arguments.getFirst().type(), call.type(), PartialCalls::isPartialCast);

            // Only the array index 0 is invalid, and a row pattern locates no row there.
            case "element_at" ->
                arguments.getFirst().type() instanceof ArrayType
                        && !hasLiteralOptions(call)
                        && !(arguments.getLast() instanceof Call index
                                && index.name().equals("$pattern_locate"));
            case Operators.IN_SESSION -> isPartial(SessionOverride.parse(call).call());
            case "greatest", "least" -> !CallProperties.hasScalarArguments(call);
            case String name when UNIT_FUNCTIONS.contains(name) -> !(arguments.getFirst() instanceof Literal);
            case String name when OPTION_FUNCTIONS.contains(name) -> !hasLiteralOptions(call);
            // The other special forms, such as ROW and TRY_CAST, are not in the registry.
            default ->
                !arguments.isEmpty()
                        && !TOTAL_FUNCTIONS.contains(call.name())
                        && FunctionRegistry.getKind(call.name()).isPresent();
        };
    }

    private static boolean hasLiteralOptions(Call call) {
        return call.arguments().stream().skip(1).allMatch(Literal.class::isInstance);
    }

    private static boolean anyElementMatches(Type source, Type target, BiPredicate<Type, Type> predicate) {
        if (source instanceof ArrayType from && target instanceof ArrayType to) {
            return anyElementMatches(from.elementType(), to.elementType(), predicate);
        }
        if (source instanceof RowType from && target instanceof RowType to) {
            return Streams.zip(
                            from.getFieldTypes().stream(),
                            to.getFieldTypes().stream(),
                            (first, second) -> anyElementMatches(first, second, predicate))
                    .anyMatch(Boolean::booleanValue);
        }
        return predicate.test(source, target);
    }

    private static boolean isPartialCast(Type source, Type target) {
        return !(TypeCoercion.canCoerce(source, target)
                || (Types.isText(source) && Types.isText(target))
                || (Types.isDateTime(source) && Types.isDateTime(target))
                || (Types.isNumeric(source) && Types.isNumeric(target) && !hasSmallRange(target))
                || (source == SimpleType.BOOLEAN && canRepresentBooleans(target))
                || (source != SimpleType.JSON && target.equals(VarcharType.VARCHAR)));
    }

    private static boolean canRepresentBooleans(Type type) {
        return switch (type) {
            case VarcharType text -> text.length() >= "false".length();
            case CharType text -> text.length() >= "false".length();
            case DecimalType decimal -> decimal.precision() > decimal.scale();
            default -> true;
        };
    }

    private static boolean isZero(Value value) {
        return value.equals(Value.of(0))
                || value.equals(new Value.BytesValue(Numbers.encode(BigDecimal.ZERO)))
                || value.equals(new Value.Int128Value(0, 0));
    }

    private static Set<String> splitNames(String names) {
        return ImmutableSet.copyOf(Splitter.on(CharMatcher.whitespace()).split(names));
    }
}
