package dev.bobbin.connectors.iceberg.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.partition.PartitionTransforms;
import dev.bobbin.plan.expression.Expression;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Types;

/** Converts between Iceberg's partition fields, their SQL spelling, and expressions that compute their values. */
public final class PartitionFields {
    static final String NAME = "(\"(?:[^\"]|\"\")+\"|[a-zA-Z_][a-zA-Z0-9_]*)";
    private static final Pattern IDENTITY = Pattern.compile(NAME);
    private static final Pattern TRANSFORM =
            Pattern.compile("(\\w+)\\s*\\(\\s*" + NAME + "\\s*(?:,\\s*(\\d{1,9})\\s*)?\\)");

    /** The library spells a transform with a parameter as {@code bucket[16]}. */
    private static final Splitter TRANSFORM_SPLITTER =
            Splitter.on(CharMatcher.anyOf("[]")).omitEmptyStrings();

    private PartitionFields() {}

    /** @param earlierSpecs the table's, whose source IDs are those of {@code schema} */
    static PartitionSpec parseSpec(Schema schema, List<String> fields, List<PartitionSpec> earlierSpecs) {
        PartitionFieldNames names = new PartitionFieldNames(schema, earlierSpecs);
        PartitionSpec.Builder builder = PartitionSpec.builderFor(schema).caseSensitive(false);
        try {
            fields.forEach(field -> addField(builder, field.strip(), names));
            return builder.build();
        } catch (IllegalArgumentException | ValidationException e) {
            throw new BobbinException(
                    StandardErrorCode.INVALID_TABLE_PROPERTY,
                    "Invalid partitioning %s: %s".formatted(fields, e.getMessage()),
                    e);
        }
    }

    private static void addField(PartitionSpec.Builder builder, String field, PartitionFieldNames names) {
        if (IDENTITY.matcher(field).matches()) {
            builder.identity(unquoteName(field), names.chooseName(unquoteName(field), "identity", ""));
            return;
        }
        Matcher call = TRANSFORM.matcher(field);
        checkArgument(call.matches(), "expected a column or a transform such as day(event_time), not %s", field);
        String column = unquoteName(call.group(2));
        String name = call.group(1).toLowerCase(Locale.ROOT);
        int parameter = call.group(3) == null ? 0 : Integer.parseInt(call.group(3));
        String transform = call.group(3) == null ? name : name + "[" + parameter + "]";
        switch (name + (call.group(3) == null ? "" : "[]")) {
            case "year" -> builder.year(column, names.chooseName(column, transform, "_year"));
            case "month" -> builder.month(column, names.chooseName(column, transform, "_month"));
            case "day" -> builder.day(column, names.chooseName(column, transform, "_day"));
            case "hour" -> builder.hour(column, names.chooseName(column, transform, "_hour"));
            case "void" -> builder.alwaysNull(column, names.chooseName(column, transform, "_null"));
            case "bucket[]" -> builder.bucket(column, parameter, names.chooseName(column, transform, "_bucket"));
            case "truncate[]" -> builder.truncate(column, parameter, names.chooseName(column, transform, "_trunc"));
            default ->
                throw new IllegalArgumentException(
                        "expected year(c), month(c), day(c), hour(c), void(c), bucket(c, n) or truncate(c, n), not "
                                + field);
        }
    }

    public static String quoteName(String storedName) {
        String name = storedName.toLowerCase(Locale.ROOT);
        return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    static String unquoteName(String name) {
        return (name.startsWith("\"") ? name.substring(1, name.length() - 1).replace("\"\"", "\"") : name)
                .toLowerCase(Locale.ROOT);
    }

    static List<String> formatSpec(PartitionSpec spec) {
        return spec.fields().stream()
                .filter(field -> spec.schema().findField(field.sourceId()) != null)
                .map(field -> {
                    String column = quoteName(spec.schema().findColumnName(field.sourceId()));
                    List<String> transform =
                            TRANSFORM_SPLITTER.splitToList(field.transform().toString());
                    return field.transform().isIdentity()
                            ? column
                            : "%s(%s%s)"
                                    .formatted(
                                            transform.getFirst(),
                                            column,
                                            transform.size() > 1 ? ", " + transform.getLast() : "");
                })
                .toList();
    }

    /** Returns an expression over the table's columns for each partition field. */
    public static List<Expression> toExpressions(PartitionSpec spec) {
        return spec.fields().stream()
                .map(field -> toExpression(spec.schema(), field))
                .toList();
    }

    public static Expression toExpression(Schema schema, PartitionField field) {
        if (field.transform().isVoid()) {
            return new Expression.Literal(SimpleType.INTEGER, Value.NULL);
        }
        Types.NestedField source = schema.asStruct().field(field.sourceId());
        if (source == null) {
            throw IcebergTypes.createUnsupportedError("writes that are partitioned by a nested field");
        }
        Expression column =
                new Expression.ColumnReference(schema.columns().indexOf(source), IcebergTypes.toType(source.type()));
        List<String> transform =
                TRANSFORM_SPLITTER.splitToList(field.transform().toString());
        Supplier<List<Expression>> withParameter = () -> List.of(
                column, new Expression.Literal(SimpleType.INTEGER, Value.of(Long.parseLong(transform.getLast()))));
        return switch (transform.getFirst()) {
            case "identity" -> column;
            case "year" -> new Expression.Call(PartitionTransforms.YEAR, List.of(column), SimpleType.INTEGER);
            case "month" -> new Expression.Call(PartitionTransforms.MONTH, List.of(column), SimpleType.INTEGER);
            case "day" -> new Expression.Call(PartitionTransforms.DAY, List.of(column), SimpleType.INTEGER);
            case "hour" -> new Expression.Call(PartitionTransforms.HOUR, List.of(column), SimpleType.INTEGER);
            case "bucket" -> new Expression.Call(PartitionTransforms.BUCKET, withParameter.get(), SimpleType.INTEGER);
            case "truncate" -> new Expression.Call(PartitionTransforms.TRUNCATE, withParameter.get(), column.type());
            default ->
                throw IcebergTypes.createUnsupportedError(
                        "writes that use the partition transform " + field.transform());
        };
    }
}
