package dev.bobbin.planner.statement;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_TABLE_PROPERTY;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import com.google.common.primitives.Ints;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.TableAlteration;
import io.trino.sql.tree.Property;
import io.trino.sql.tree.SetProperties;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates the properties of CREATE TABLE and ALTER TABLE. */
final class TableProperties {
    private @Nullable List<String> partitioning;
    private @Nullable List<String> sortedBy;
    private @Nullable Integer formatVersion;
    private @Nullable String location;

    static TableDefinition createDefinition(
            List<ColumnDefinition> columns,
            Optional<String> comment,
            List<Property> properties,
            AnalysisContext context) {
        TableProperties values = new TableProperties(properties, context);
        return new TableDefinition(
                columns,
                comment.orElse(null),
                Objects.requireNonNullElse(values.partitioning, List.of()),
                Objects.requireNonNullElse(values.sortedBy, List.of()),
                values.formatVersion,
                values.location);
    }

    static TableAlteration createAlteration(SetProperties node, AnalysisContext context) {
        TableProperties values = new TableProperties(node.getProperties(), context);
        if (values.location != null) {
            throw createNotSupportedError(node, "Changing a table's location");
        }
        return new TableAlteration.SetProperties(values.partitioning, values.sortedBy, values.formatVersion);
    }

    private TableProperties(List<Property> properties, AnalysisContext context) {
        Set<String> names = new HashSet<>();
        for (Property property : properties) {
            String name = NameAnalyzer.getLowerCaseName(property.getName());
            if (!names.add(name)) {
                throw createError(SemanticErrorCode.DUPLICATE_PROPERTY, property, "Duplicate property: %s", name);
            }
            switch (name) {
                case "partitioning" -> partitioning = getEntries(property, context);
                case "sorted_by" -> sortedBy = getEntries(property, context);
                case "format_version" ->
                    formatVersion = evaluate(property, SimpleType.BIGINT, context)
                            .map(value -> Ints.saturatedCast(((Value.LongValue) value).value()))
                            .orElse(null);
                case "format" -> checkFormat(property, context);
                case "location" ->
                    location = evaluate(property, VarcharType.VARCHAR, context)
                            .map(Value::toString)
                            .orElse(null);
                default ->
                    throw createError(
                            INVALID_TABLE_PROPERTY,
                            property,
                            "Table property '%s' does not exist; expected format, format_version, location, partitioning or sorted_by",
                            name);
            }
        }
    }

    /** Refuses the properties of an object that has none. */
    static void checkNone(List<Property> properties, ErrorCode code, String objectKind) {
        if (!properties.isEmpty()) {
            Property first = properties.getFirst();
            throw createError(
                    code,
                    first,
                    "%s property '%s' does not exist",
                    objectKind,
                    first.getName().getValue());
        }
    }

    private static List<String> getEntries(Property property, AnalysisContext context) {
        List<Value> entries = evaluate(property, new ArrayType(VarcharType.VARCHAR), context)
                .map(value -> ((Value.ArrayValue) value).elements())
                .orElse(List.of());
        if (entries.stream().anyMatch(Value::isNull)) {
            throw createError(
                    INVALID_TABLE_PROPERTY,
                    property,
                    "Table property '%s' contains a null",
                    property.getName().getValue());
        }
        return entries.stream().map(Value::toString).toList();
    }

    private static void checkFormat(Property property, AnalysisContext context) {
        Optional<String> format =
                evaluate(property, VarcharType.VARCHAR, context).map(Value::toString);
        if (format.isPresent() && !format.get().equalsIgnoreCase("PARQUET")) {
            throw createNotSupportedError(property, "The file format '%s'".formatted(format.get()));
        }
    }

    /** Returns nothing for DEFAULT. */
    private static Optional<Value> evaluate(Property property, Type type, AnalysisContext context) {
        if (property.isSetToDefault()) {
            return Optional.empty();
        }
        Expression expression =
                ExpressionAnalyzer.analyzeConstant(property.getNonDefaultValue(), context, "A table property");
        Value value = TypeCoercion.canCoerce(expression.type(), type)
                ? context.evaluate(ExpressionFactory.cast(expression, type))
                : Value.NULL;
        if (Value.isNull(value)) {
            throw createError(
                    INVALID_TABLE_PROPERTY,
                    property,
                    "Table property '%s' must be a non-null %s",
                    property.getName().getValue(),
                    type);
        }
        return Optional.of(value);
    }
}
