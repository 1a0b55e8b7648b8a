package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import io.trino.sql.tree.Node;
import java.util.List;
import java.util.stream.Stream;

/**
 * Prepares values that get a common type, in a statement that assigns to a table. That type matches row fields by position and
 * drops the names that differ, so each row that has the field names of a row in the table gets that row's order first.
 */
public final class RowAlignment {
    private RowAlignment() {}

    public static List<Expression> alignValues(
            List<Expression> values, Node node, int lambdaDepth, AnalysisContext context) {
        long nameListCount = values.stream()
                .map(value ->
                        streamRows(value.type()).map(StoredValues::listNames).toList())
                .filter(names -> !names.isEmpty())
                .distinct()
                .count();
        if (nameListCount < 2) {
            return values;
        }
        List<RowType> targets = context.getTargetColumns().stream()
                .flatMap(column -> streamRows(column.type()))
                .toList();
        return values.stream()
                .map(value -> StoredValues.convertValue(value, alignType(value.type(), targets, node), lambdaDepth))
                .toList();
    }

    private static Type alignType(Type type, List<RowType> targets, Node node) {
        return switch (type) {
            case ArrayType array -> new ArrayType(alignType(array.elementType(), targets, node));
            case MapType map ->
                new MapType(alignType(map.keyType(), targets, node), alignType(map.valueType(), targets, node));
            case RowType row ->
                new RowType(orderFields(row, targets, node).stream()
                        .map(field -> new RowType.Field(field.name(), alignType(field.type(), targets, node)))
                        .toList());
            default -> type;
        };
    }

    private static List<RowType.Field> orderFields(RowType row, List<RowType> targets, Node node) {
        List<List<Integer>> orders = targets.stream()
                .flatMap(target -> StoredValues.matchFields(row, target).stream())
                .distinct()
                .toList();
        if (orders.size() > 1) {
            throw createError(
                    StandardErrorCode.TYPE_MISMATCH,
                    node,
                    "The target table has the fields of %s in several orders; cast the combined values to one row type",
                    row);
        }
        return orders.isEmpty()
                ? row.fields()
                : orders.getFirst().stream().map(row.fields()::get).toList();
    }

    private static Stream<RowType> streamRows(Type type) {
        return switch (type) {
            case ArrayType array -> streamRows(array.elementType());
            case MapType map -> Stream.concat(streamRows(map.keyType()), streamRows(map.valueType()));
            case RowType row ->
                Stream.concat(Stream.of(row), row.getFieldTypes().stream().flatMap(RowAlignment::streamRows));
            default -> Stream.empty();
        };
    }
}
