package dev.bobbin.planner.analyzer.change;

import static dev.bobbin.core.error.StandardErrorCode.COLUMN_NOT_FOUND;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrorCode.DUPLICATE_COLUMN_NAME;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks the values that INSERT, UPDATE and MERGE assign to a table's columns. */
public final class Assignments {
    private Assignments() {}

    /** Returns the index in {@code columns} for each value. Without {@code names}, the values are for all columns in order. */
    public static List<Integer> resolveTargets(
            List<Identifier> names, List<Type> valueTypes, List<Column> columns, Node node) {
        List<Integer> targets =
                names.isEmpty() ? IntStream.range(0, columns.size()).boxed().toList() : resolveColumns(names, columns);
        List<Type> targetTypes =
                targets.stream().map(column -> columns.get(column).type()).toList();
        if (valueTypes.size() != targetTypes.size()
                || !IntStream.range(0, valueTypes.size())
                        .allMatch(index -> canAssign(valueTypes.get(index), targetTypes.get(index)))) {
            throw createError(
                    TYPE_MISMATCH,
                    node,
                    "The statement has mismatched column types: Table: %s, Query: %s",
                    targetTypes,
                    valueTypes);
        }
        return targets;
    }

    private static List<Integer> resolveColumns(List<Identifier> names, List<Column> columns) {
        List<String> tableNames = columns.stream().map(Column::name).toList();
        List<Integer> indexes = new ArrayList<>();
        for (Identifier identifier : names) {
            String name = NameAnalyzer.getLowerCaseName(identifier);
            int index = tableNames.indexOf(name);
            if (index < 0) {
                throw createError(COLUMN_NOT_FOUND, identifier, "Column '%s' does not exist in the target table", name);
            }
            if (indexes.contains(index)) {
                throw createError(DUPLICATE_COLUMN_NAME, identifier, "Column '%s' is specified more than once", name);
            }
            indexes.add(index);
        }
        return indexes;
    }

    /**
     * A conversion that narrows a number fails on overflow, but one that narrows text would cut it silently. Rows that share only
     * some field names, at different positions, match neither by name nor by position.
     */
    private static boolean canAssign(Type valueType, Type target) {
        Type source = StoredValues.arrangeFields(valueType, target);
        return !StoredValues.hasDisplacedField(source, target)
                && (TypeCoercion.canCoerce(source, target)
                        || (TypeCoercion.getCommonSuperType(source, target).isPresent() && !hasBoundedText(target)));
    }

    private static boolean hasBoundedText(Type type) {
        return switch (type) {
            case VarcharType varchar -> !varchar.isUnbounded();
            case CharType _ -> true;
            case ArrayType array -> hasBoundedText(array.elementType());
            case MapType map -> hasBoundedText(map.keyType()) || hasBoundedText(map.valueType());
            case RowType row -> row.getFieldTypes().stream().anyMatch(Assignments::hasBoundedText);
            default -> false;
        };
    }
}
