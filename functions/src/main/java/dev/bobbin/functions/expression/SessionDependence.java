package dev.bobbin.functions.expression;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.functions.sqljson.SqlJsonFunctions;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Tells whether a call's result can depend on the session's time zone or locale.  */
public final class SessionDependence {
    private static final Set<String> CLOCK_FUNCTIONS = Set.of("now", "current_date", "$current_timestamp");
    private static final Pattern MYSQL_TEXT_FIELD = Pattern.compile("%[abMprW]");
    private static final Pattern JODA_TEXT_FIELD = Pattern.compile("[GEaz]|MMM");
    private static final Pattern LOCALIZED_SPECIFIER = Pattern.compile("%[^s]");

    private SessionDependence() {}

    /** Returns whether {@code call} can have another result in a session with another zone or locale, the functions of the current time included. */
    public static boolean usesTimeZoneOrLocale(Call call) {
        return CLOCK_FUNCTIONS.contains(call.name()) || usesTimeZone(call) || usesLocale(call);
    }

    /** A function that creates a zoned value from arguments without a zone is taken to use the session's, unless it is known not to. This omits the functions of the current time. */
    public static boolean usesTimeZone(Call call) {
        if (SqlJsonFunctions.isPathFunction(call.name())) {
            // A path converts its items at run time, when it compares or returns them.
            return SqlJsonFunctions.parsesDateTimes(call)
                    || hasArgument(call, type -> hasZone(type) || type instanceof TimeType);
        }
        return switch (call.name()) {
            case Operators.CAST, Operators.TRY_CAST ->
                convertsPart(call, (source, target) -> addsZone(source, target) || addsDate(source, target));
            case "current_timezone" -> true;
            case "from_unixtime" -> call.arguments().size() == 1;
            case "now", "with_timezone" -> false;
            default ->
                containsPart(call.type(), SessionDependence::hasZone) && !hasArgument(call, SessionDependence::hasZone);
        };
    }

    /** Returns whether the result can depend on the query's start, although the call is no function of the current time. */
    public static boolean usesStartTime(Call call) {
        if (SqlJsonFunctions.isPathFunction(call.name())) {
            return SqlJsonFunctions.parsesDateTimes(call) || hasArgument(call, TimeType.class::isInstance);
        }
        // A time has no date, so it gets the present offset of a region.
        return switch (call.name()) {
            case Operators.CAST, Operators.TRY_CAST ->
                convertsPart(
                        call,
                        (source, target) ->
                                addsDate(source, target) || (target instanceof TimeType && addsZone(source, target)));
            case Operators.AT_TIME_ZONE ->
                call.type() instanceof TimeType
                        && call.arguments().getLast().type() != SimpleType.INTERVAL_DAY_TO_SECOND;
            default -> false;
        };
    }

    public static boolean usesLocale(Call call) {
        return switch (call.name()) {
            case "date_format", "date_parse" -> mayContain(call.arguments().getLast(), MYSQL_TEXT_FIELD);
            case "format_datetime", "parse_datetime" ->
                mayContain(call.arguments().getLast(), JODA_TEXT_FIELD);
            case "format" -> mayContain(call.arguments().getFirst(), LOCALIZED_SPECIFIER);
            default -> false;
        };
    }

    private static boolean mayContain(Expression text, Pattern pattern) {
        return !(text instanceof Expression.Literal literal)
                || pattern.matcher(literal.value().toString()).find();
    }

    private static boolean hasArgument(Call call, Predicate<Type> test) {
        return call.arguments().stream()
                .map(argument -> argument instanceof Expression.Lambda lambda ? lambda.body() : argument)
                .anyMatch(argument -> containsPart(argument.type(), test));
    }

    private static boolean containsPart(Type type, Predicate<Type> test) {
        return containsPair(type, type, (part, _) -> test.test(part));
    }

    private static boolean convertsPart(Call cast, BiPredicate<Type, Type> test) {
        return containsPair(cast.arguments().getFirst().type(), cast.type(), test);
    }

    /** Returns whether {@code test} holds for the innermost parts of the types at one position. */
    private static boolean containsPair(Type source, Type target, BiPredicate<Type, Type> test) {
        return switch (target) {
            case ArrayType to
            when source instanceof ArrayType from -> containsPair(from.elementType(), to.elementType(), test);
            case MapType to
            when source instanceof MapType from ->
                containsPair(from.keyType(), to.keyType(), test)
                        || containsPair(from.valueType(), to.valueType(), test);
            case RowType to
            when source instanceof RowType from ->
                Streams.zip(
                                from.getFieldTypes().stream(),
                                to.getFieldTypes().stream(),
                                (first, second) -> containsPair(first, second, test))
                        .anyMatch(Boolean::booleanValue);
            default -> test.test(source, target);
        };
    }

    private static boolean addsZone(Type source, Type target) {
        return hasZone(target) && !hasZone(source) && source != SimpleType.UNKNOWN;
    }

    /** The date is the current one in the session's zone. */
    private static boolean addsDate(Type source, Type target) {
        return source instanceof TimeType && target instanceof TimestampType;
    }

    private static boolean hasZone(Type type) {
        return (type instanceof TimestampType timestamp && timestamp.withZone())
                || (type instanceof TimeType time && time.withZone());
    }
}
