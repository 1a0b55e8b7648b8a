package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyze;
import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyzeAll;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.syntax.SemanticErrors.createUnsupportedSyntaxError;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.AtLocal;
import io.trino.sql.tree.AtTimeZone;
import io.trino.sql.tree.CurrentCatalog;
import io.trino.sql.tree.CurrentDate;
import io.trino.sql.tree.CurrentPath;
import io.trino.sql.tree.CurrentSchema;
import io.trino.sql.tree.CurrentTime;
import io.trino.sql.tree.CurrentTimestamp;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Extract;
import io.trino.sql.tree.Format;
import io.trino.sql.tree.JsonArray;
import io.trino.sql.tree.JsonExists;
import io.trino.sql.tree.JsonObject;
import io.trino.sql.tree.JsonQuery;
import io.trino.sql.tree.JsonValue;
import io.trino.sql.tree.LocalTime;
import io.trino.sql.tree.LocalTimestamp;
import io.trino.sql.tree.MethodCall;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Overlay;
import io.trino.sql.tree.StaticMethodCall;
import io.trino.sql.tree.Trim;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Lowers the functions that have a syntax of their own, such as EXTRACT, TRIM and CURRENT_DATE. */
final class SpecialSyntaxAnalyzer {
    private SpecialSyntaxAnalyzer() {}

    static Expression analyzeSpecialSyntax(Node node, ExpressionScope scope) {
        Session session = scope.context().getSession();
        return switch (node) {
            case CurrentUser _ -> createSessionValue(session.user());
            case CurrentCatalog _ -> createSessionValue(session.catalog());
            case CurrentSchema _ -> createSessionValue(session.schema());
            case CurrentPath _ -> createSessionValue("");
            case CurrentDate _ -> createCall(node, "current_date");
            case CurrentTimestamp now ->
                createClockCall(node, "$current_timestamp", "timestamp with time zone", now.getPrecision());
            case LocalTimestamp now -> createClockCall(node, "$localtimestamp", "timestamp", now.getPrecision());
            case CurrentTime now -> createClockCall(node, "$current_time", "time with time zone", now.getPrecision());
            case LocalTime now -> createClockCall(node, "$localtime", "time", now.getPrecision());
            case Extract extract ->
                createCall(node, getFunctionName(extract.getField()), analyze(extract.getExpression(), scope));
            case AtTimeZone at ->
                createCall(
                        node, Operators.AT_TIME_ZONE, analyze(at.getValue(), scope), analyze(at.getTimeZone(), scope));
            case AtLocal at ->
                createCall(
                        node,
                        Operators.AT_TIME_ZONE,
                        analyze(at.getValue(), scope),
                        createCall(node, "current_timezone"));
            case JsonExists json ->
                SharedOperand.bindPathInputs(
                        json.getJsonPathInvocation(), scope, inner -> SqlJsonAnalyzer.analyzeExists(json, inner));
            case JsonValue json ->
                SharedOperand.bindPathInputs(
                        json.getJsonPathInvocation(), scope, inner -> SqlJsonAnalyzer.analyzeValue(json, inner));
            case JsonQuery json ->
                SharedOperand.bindPathInputs(
                        json.getJsonPathInvocation(), scope, inner -> SqlJsonAnalyzer.analyzeQuery(json, inner));
            case JsonArray json -> SqlJsonAnalyzer.analyzeArray(json, scope);
            case JsonObject json -> SqlJsonAnalyzer.analyzeObject(json, scope);
            case MethodCall call ->
                CallAnalyzer.analyzeMethod(
                        node, call.getMethod(), Optional.of(call.getReceiver()), call.getArguments(), scope);
            case StaticMethodCall call ->
                CallAnalyzer.analyzeMethod(node, call.getMethod(), Optional.empty(), call.getArguments(), scope);
            case Format format -> createCall(node, "format", analyzeAll(format.getArguments(), scope));
            case Trim trim -> {
                List<Expression> arguments = new ArrayList<>(List.of(analyze(trim.getTrimSource(), scope)));
                trim.getTrimCharacter().ifPresent(characters -> arguments.add(analyze(characters, scope)));
                yield createCall(node, trim.getSpecification().getFunctionName(), arguments);
            }
            case Overlay overlay -> {
                List<Node> arguments =
                        new ArrayList<>(List.of(overlay.getValue(), overlay.getReplacement(), overlay.getStart()));
                overlay.getLength().ifPresent(arguments::add);
                yield createCall(node, "overlay", analyzeAll(arguments, scope));
            }
            default -> throw createUnsupportedSyntaxError(node);
        };
    }

    private static Expression createSessionValue(@Nullable String value) {
        return new Expression.Literal(VarcharType.VARCHAR, value == null ? Value.NULL : Value.of(value));
    }

    private static Expression createClockCall(
            Node node, String function, String typeName, Optional<Integer> precision) {
        Type type = SemanticErrors.locateErrors(
                node, () -> TypeNames.getType(typeName, precision.stream().toList()));
        return createCall(node, function, createNull(type));
    }

    private static String getFunctionName(Extract.Field field) {
        return switch (field) {
            case DAY_OF_MONTH -> "day";
            case DOW -> "day_of_week";
            case DOY -> "day_of_year";
            case YOW -> "year_of_week";
            default -> field.name().toLowerCase(Locale.ROOT);
        };
    }
}
