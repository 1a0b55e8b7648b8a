package dev.bobbin.planner.logical;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.TableDescription;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Refuses a plan that orders by a column with an {@linkplain TableDescription#findOrderError order error}. Other uses of the column are right. */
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

    /** These return an argument without converting it, or put it in or take it from an array or a row. */
    private static final Set<String> PASSING_FUNCTIONS = Set.of(
            Operators.ARRAY,
            Operators.ROW,
            Operators.FIELD,
            Operators.SUBSCRIPT,
            Operators.TRY,
            "array_agg",
            "array_distinct",
            "element_at",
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

    private final Map<ColumnReference, String> errorsByColumn = new HashMap<>();
    private final Set<SharedRelation> visitedSources = new HashSet<>();

    private TextOrderChecker() {}

    public static void check(LogicalNode root) {
        new TextOrderChecker().checkNode(root);
    }

    private void checkNode(LogicalNode node) {
        ThreadControl.yieldIfNeeded();
        node.getInputs().forEach(this::checkNode);
        if (node instanceof ScanNode scan) {
            scan.outputs()
                    .forEach(output -> scan.table()
                            .findOrderError(scan.getColumn(output))
                            .ifPresent(cause -> errorsByColumn.put(
                                    output,
                                    "Cannot order or compare column %s of %s: %s"
                                            .formatted(
                                                    scan.getColumn(output).name(),
                                                    scan.table().getHandle(),
                                                    cause))));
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
            case UnnestNode unnest ->
                unnest.addedColumns().stream()
                        .filter(column -> column.type() instanceof VarcharType)
                        .forEach(column -> unnest.collections().forEach(collection -> passValue(collection, column)));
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
        values.forEach(value -> findError(value).ifPresent(message -> {
            throw new BobbinException(StandardErrorCode.TYPE_MISMATCH, message);
        }));
    }

    private void passColumns(List<? extends Expression> values, List<ColumnReference> outputs) {
        for (int index = 0; index < outputs.size(); index++) {
            passValue(values.get(index), outputs.get(index));
        }
    }

    private void passValue(Expression value, ColumnReference output) {
        findError(value).ifPresent(message -> errorsByColumn.put(output, message));
    }

    private Optional<String> findError(Expression value) {
        return switch (value) {
            case ColumnReference column -> Optional.ofNullable(errorsByColumn.get(column));
            case Expression.Call(String name, List<Expression> arguments, Type type)
            when PASSING_FUNCTIONS.contains(name)
                    && (type instanceof VarcharType || ExpressionProperties.isNested(type)) ->
                arguments.stream()
                        .flatMap(argument -> findError(argument).stream())
                        .findFirst();
            default -> Optional.empty();
        };
    }
}
