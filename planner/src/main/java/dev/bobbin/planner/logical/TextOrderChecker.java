package dev.bobbin.planner.logical;

import com.google.common.collect.Maps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.TableDescription;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses a plan that orders by a column with an {@linkplain TableDescription#getOrderErrors order error}. Other uses of the column are right. */
public final class TextOrderChecker {
    private static final Set<String> COMPARING_FUNCTIONS = Set.of(
            Operators.LESS_THAN,
            Operators.LESS_THAN_OR_EQUAL,
            Operators.GREATER_THAN,
            Operators.GREATER_THAN_OR_EQUAL,
            "array_max",
            "array_min",
            "array_sort",
            "greatest",
            "least",
            "min",
            "max");

    /** These compare their second argument. */
    private static final Set<String> SELECTING_FUNCTIONS = Set.of("min_by", "max_by");

    /** These return an argument without converting it, or put it in or take it from an array. */
    private static final Set<String> PASSING_FUNCTIONS = Set.of(
            Operators.ARRAY,
            Operators.SUBSCRIPT,
            Operators.TRY,
            "array_agg",
            "array_distinct",
            "element_at",
            "map_values",
            Operators.COALESCE,
            Operators.CASE,
            "trim",
            "ltrim",
            "rtrim",
            "any_value",
            "arbitrary",
            "min_by",
            "max_by",
            "lag",
            "lead",
            "first_value",
            "last_value",
            "nth_value");

    /** These return a part of their first argument. */
    private static final Set<String> LOOKUPS = Set.of(Operators.SUBSCRIPT, "element_at");

    /** Each message is that of the part to which its path of row fields leads. */
    private final Map<ColumnReference, Map<List<Integer>, String>> errorsByColumn = new HashMap<>();

    private final Set<SharedRelation> visitedSources = new HashSet<>();

    private TextOrderChecker() {}

    public static void check(LogicalNode root) {
        new TextOrderChecker().checkNode(root);
    }

    /** Refuses {@code relation} as the source of a new table, whose columns would be ordinary text. */
    public static void checkCopy(LogicalRelation relation) {
        TextOrderChecker checker = new TextOrderChecker();
        checker.checkNode(relation.node());
        checker.refuseErrors(relation.columns(), "Cannot copy %s. To copy it as text, append || '' to it");
    }

    private void checkNode(LogicalNode node) {
        ThreadControl.yieldIfNeeded();
        node.getInputs().forEach(this::checkNode);
        if (node instanceof ScanNode scan) {
            for (ColumnReference output : scan.outputs()) {
                Column column = scan.getColumn(output);
                addErrors(
                        output,
                        Maps.transformEntries(
                                scan.table().getOrderErrors(column),
                                (path, cause) -> "%scolumn %s of %s: %s"
                                        .formatted(
                                                path.isEmpty() ? "" : "a field in ",
                                                column.name(),
                                                scan.table().getHandle(),
                                                cause)));
            }
        } else if (node instanceof SharedNode shared && visitedSources.add(shared.source())) {
            checkNode(shared.source().getRows().node());
        }
        if (!errorsByColumn.isEmpty()) {
            node.getExpressions().forEach(this::checkExpression);
            checkOperator(node);
        }
    }

    private void checkOperator(LogicalNode node) {
        switch (node) {
            case SharedNode shared -> passColumns(shared.columns(), shared.outputs());
            case UnionNode union -> union.branches().forEach(branch -> passColumns(branch.columns(), union.outputs()));
            case ComputeNode compute ->
                compute.assignments().forEach(each -> passValue(each.expression(), each.output()));
            case ExpandNode expand ->
                expand.projections().forEach(values -> passColumns(values, expand.addedColumns()));
            case UnnestNode unnest -> passElements(unnest);
            case SortLimitNode sort -> checkOrder(OrderKey.getColumns(sort.keys()));
            case WindowNode window -> {
                checkOrder(OrderKey.getColumns(window.orderKeys()));
                window.functions().forEach(call -> checkCall(call.name(), call.arguments(), call.output()));
            }
            case AggregateNode aggregate ->
                aggregate.aggregations().forEach(call -> {
                    checkOrder(OrderKey.getColumns(call.orderBy()));
                    checkCall(call.name(), call.arguments(), call.output());
                });
            default -> {}
        }
    }

    private void passElements(UnnestNode unnest) {
        int outputIndex = 0;
        for (ColumnReference collection : unnest.collections()) {
            if (collection.type() instanceof ArrayType(RowType row)
                    && !unnest.addedColumns().get(outputIndex).type().equals(row)) {
                for (int field = 0; field < row.fields().size(); field++) {
                    addErrors(unnest.addedColumns().get(outputIndex++), selectField(findErrors(collection), field));
                }
            } else {
                outputIndex += collection.type() instanceof MapType ? 1 : 0;
                passValue(collection, unnest.addedColumns().get(outputIndex++));
            }
        }
    }

    private void checkCall(String name, List<ColumnReference> arguments, ColumnReference output) {
        Expression call = new Expression.Call(name, List.copyOf(arguments), output.type());
        checkExpression(call);
        passValue(call, output);
    }

    private void checkExpression(Expression expression) {
        if (expression instanceof Expression.Call(String name, List<Expression> arguments, Type _)) {
            if (COMPARING_FUNCTIONS.contains(name)) {
                checkOrder(arguments);
            } else if (SELECTING_FUNCTIONS.contains(name)) {
                checkOrder(arguments.subList(1, 2));
            }
        }
        Expressions.getChildren(expression).forEach(this::checkExpression);
    }

    private void checkOrder(List<? extends Expression> values) {
        refuseErrors(values, "Cannot order or compare %s");
    }

    private void refuseErrors(List<? extends Expression> values, String template) {
        values.forEach(value -> findErrors(value).values().forEach(message -> {
            throw new BobbinException(StandardErrorCode.TYPE_MISMATCH, template.formatted(message));
        }));
    }

    private void passColumns(List<? extends Expression> values, List<ColumnReference> outputs) {
        for (int index = 0; index < outputs.size(); index++) {
            passValue(values.get(index), outputs.get(index));
        }
    }

    private void passValue(Expression value, ColumnReference output) {
        addErrors(output, findErrors(value));
    }

    private void addErrors(ColumnReference output, Map<List<Integer>, String> errors) {
        if (!errors.isEmpty()) {
            Map<List<Integer>, String> added = new LinkedHashMap<>(errors);
            errorsByColumn.computeIfAbsent(output, _ -> new LinkedHashMap<>()).putAll(added);
        }
    }

    private Map<List<Integer>, String> findErrors(Expression value) {
        if (value instanceof ColumnReference column) {
            return errorsByColumn.getOrDefault(column, Map.of());
        }
        if (!(value instanceof Expression.Call(String name, List<Expression> arguments, Type type))
                || !(type instanceof VarcharType || ExpressionProperties.isNested(type))) {
            return Map.of();
        }
        if (name.equals(Operators.FIELD)
                && arguments.get(1) instanceof Expression.Literal(Type _, Value.LongValue(long field))) {
            return selectField(findErrors(arguments.getFirst()), field);
        }
        Map<List<Integer>, String> errors = new LinkedHashMap<>();
        for (int index = 0; index < arguments.size(); index++) {
            List<Integer> prefix = name.equals(Operators.ROW) ? List.of(index) : List.of();
            if (!prefix.isEmpty() || (PASSING_FUNCTIONS.contains(name) && (index == 0 || !LOOKUPS.contains(name)))) {
                findErrors(arguments.get(index))
                        .forEach((path, message) -> errors.put(Columns.concat(prefix, path), message));
            }
        }
        return errors;
    }

    private static Map<List<Integer>, String> selectField(Map<List<Integer>, String> rowErrors, long field) {
        Map<List<Integer>, String> errors = new LinkedHashMap<>();
        rowErrors.forEach((path, message) -> {
            if (!path.isEmpty() && path.getFirst() == field) {
                errors.put(path.subList(1, path.size()), message);
            }
        });
        return errors;
    }
}
