package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.COLUMN_NOT_FOUND;
import static dev.bobbin.core.error.StandardErrorCode.TABLE_NOT_FOUND;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.RowType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.logical.Columns;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Select;
import io.trino.sql.tree.SingleColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One column of a SELECT list, after each {@code *} is expanded. */
record SelectItem(Node node, @Nullable String name, Expression expression, Field.@Nullable Origin origin) {
    static List<SelectItem> analyzeAll(
            Select select,
            List<Field> inputFields,
            ExpressionScope scope,
            Map<ColumnReference, Expression> rowColumns) {
        List<SelectItem> items = new ArrayList<>();
        for (Node node : select.getSelectItems()) {
            if (node instanceof SingleColumn column) {
                items.add(analyzeColumn(column, scope, select.getSelectItems().size() == 1));
            } else {
                AllColumns all = (AllColumns) node;
                items.addAll(applyAliases(expandAllColumns(all, inputFields, scope, rowColumns), all));
            }
        }
        return items;
    }

    private static SelectItem analyzeColumn(SingleColumn column, ExpressionScope scope, boolean isOnlyItem) {
        Node node = column.getExpression();
        DefinitionInputs inputs = scope.context().getNames().inputs();
        int outerNameCount = inputs.getOuterNames().getUseCount();
        Expression expression = ExpressionAnalyzer.analyze(node, scope);
        QualifiedName reference = NameAnalyzer.findQualifiedName(node);
        Field field = reference == null ? null : scope.names().findField(reference.getParts(), node);
        if (inputs.getOuterNames().getUseCount() > outerNameCount
                && (node instanceof Identifier || (isOnlyItem && readsOnlyOuterColumns(expression, scope)))) {
            inputs.addDeviation(
                    "has a sub-query that selects an unqualified column of an enclosing query, as after a column is renamed");
        }
        String name = column.getAlias()
                .map(Identifier::getValue)
                .orElse(
                        reference == null
                                ? null
                                : reference.getOriginalParts().getLast().getValue());
        return new SelectItem(node, name, expression, field == null ? null : field.origin());
    }

    private static boolean readsOnlyOuterColumns(Expression expression, ExpressionScope scope) {
        return !Subqueries.containsSubquery(expression)
                && scope.names().getOuterSymbols().containsAll(Columns.listReferences(expression));
    }

    private static List<SelectItem> expandAllColumns(
            AllColumns node,
            List<Field> inputFields,
            ExpressionScope scope,
            Map<ColumnReference, Expression> rowColumns) {
        if (node.getTarget().isEmpty()) {
            if (inputFields.isEmpty()) {
                throw createError(COLUMN_NOT_FOUND, node, "SELECT * not allowed in queries without FROM clause");
            }
            recordAllColumns(List.of(), scope);
            return convertFields(inputFields, node);
        }
        Node target = node.getTarget().get();
        QualifiedName name = NameAnalyzer.findQualifiedName(target);
        if (name != null) {
            List<String> parts = name.getParts();
            List<Field> fields = scope.names().findRelationFields(parts);
            if (!fields.isEmpty()) {
                recordAllColumns(parts, scope);
                return convertFields(fields, node);
            }
            if (IntStream.rangeClosed(1, parts.size())
                    .allMatch(length -> scope.names().findField(parts.subList(0, length), node) == null)) {
                throw createError(TABLE_NOT_FOUND, node, "Unable to resolve reference %s", name);
            }
        }
        Expression row = ExpressionAnalyzer.analyze(target, scope);
        if (!(row.type() instanceof RowType rowType)) {
            throw createError(TYPE_MISMATCH, target, "'.*' needs a table or a ROW, not %s", row.type());
        }
        Expression source = CallProperties.isDeterministic(row) ? row : addRowColumn(row, scope, rowColumns);
        return IntStream.range(0, rowType.fields().size())
                .mapToObj(index -> new SelectItem(
                        node,
                        rowType.fields().get(index).name(),
                        ExpressionFactory.createFieldAccess(source, index),
                        null))
                .toList();
    }

    private static void recordAllColumns(List<String> prefix, ExpressionScope scope) {
        scope.names()
                .findRelation(prefix)
                .ifPresent(relation -> scope.context().getNames().inputs().addAllColumns(relation, prefix));
    }

    /** Adds {@code row} to the columns that are computed before the SELECT list, so that all fields are of one value. */
    private static ColumnReference addRowColumn(
            Expression row, ExpressionScope scope, Map<ColumnReference, Expression> rowColumns) {
        ColumnReference symbol = scope.context().createSymbol(row.type());
        rowColumns.put(symbol, row);
        return symbol;
    }

    private static List<SelectItem> convertFields(List<Field> fields, Node node) {
        return fields.stream()
                .map(field -> new SelectItem(node, field.name(), field.symbol(), field.origin()))
                .toList();
    }

    private static List<SelectItem> applyAliases(List<SelectItem> items, AllColumns node) {
        List<Identifier> aliases = node.getAliases();
        if (aliases.isEmpty()) {
            return items;
        }
        RelationAnalyzer.checkAliasCount(aliases, items.size(), node);
        return IntStream.range(0, items.size())
                .mapToObj(index -> new SelectItem(
                        node,
                        aliases.get(index).getValue(),
                        items.get(index).expression(),
                        items.get(index).origin()))
                .toList();
    }
}
