package dev.bobbin.functions.expression;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import java.util.regex.Pattern;

/** Tells whether a call's result can depend on the session's time zone or locale. It omits the functions of the current time. */
public final class SessionDependence {
    private static final Pattern MYSQL_TEXT_FIELD = Pattern.compile("%[abMprW]");
    private static final Pattern JODA_TEXT_FIELD = Pattern.compile("[GEaz]|MMM");
    private static final Pattern LOCALIZED_SPECIFIER = Pattern.compile("%[^s]");

    private SessionDependence() {}

    public static boolean usesTimeZone(Call call) {
        return switch (call.name()) {
            case Operators.CAST, Operators.TRY_CAST ->
                addsZone(call.arguments().getFirst().type(), call.type());
            case "from_unixtime" -> call.arguments().size() == 1;
            case "current_timezone",
                    "from_unixtime_nanos",
                    "from_iso8601_timestamp",
                    "from_iso8601_timestamp_nanos",
                    "parse_datetime" -> true;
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

    private static boolean addsZone(Type source, Type target) {
        return switch (target) {
            case ArrayType to when source instanceof ArrayType from -> addsZone(from.elementType(), to.elementType());
            case MapType to
            when source instanceof MapType from ->
                addsZone(from.keyType(), to.keyType()) || addsZone(from.valueType(), to.valueType());
            case RowType to
            when source instanceof RowType from ->
                Streams.zip(from.getFieldTypes().stream(), to.getFieldTypes().stream(), SessionDependence::addsZone)
                        .anyMatch(Boolean::booleanValue);
            default -> hasZone(target) && !hasZone(source) && source != SimpleType.UNKNOWN;
        };
    }

    private static boolean hasZone(Type type) {
        return (type instanceof TimestampType timestamp && timestamp.withZone())
                || (type instanceof TimeType time && time.withZone());
    }
}
