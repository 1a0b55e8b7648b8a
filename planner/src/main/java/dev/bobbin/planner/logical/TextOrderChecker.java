package dev.bobbin.planner.logical;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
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
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.ColumnPart;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDescription;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a plan that orders by a column with an {@linkplain TableDescription#getOrderErrors order error}, and finds the {@linkplain
 * TableDescription#listUnverifiedOrders unverified orders} that it uses. Other uses of such columns are right.
 */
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

    /**
     * A part of a value that comes from {@code source} in a scan of {@code table}.
     *
     * @param path the row fields that lead to the part in the value
     * @param error null if the order is unverified
     */
    private record Hazard(
            List<Integer> path,
            TableHandle table,
            ColumnPart source,
            @Nullable String error) {
        Hazard withPath(List<Integer> newPath) {
            return new Hazard(List.copyOf(newPath), table, source, error);
        }
    }

    private final SetMultimap<ColumnReference, Hazard> hazardsByColumn = LinkedHashMultimap.create();
    private final SetMultimap<TableHandle, ColumnPart> unverifiedParts = HashMultimap.create();
    private final Set<SharedRelation> visitedSources = new HashSet<>();

    private TextOrderChecker() {}

    /**
     * Returns the parts whose order the scans must verify.
     *
     * @param isCopy whether {@code relation} is the source of a new table, whose columns would be ordinary text
     */
    public static SetMultimap<TableHandle, ColumnPart> check(LogicalRelation relation, boolean isCopy) {
        TextOrderChecker checker = new TextOrderChecker();
        checker.checkNode(relation.node());
        if (isCopy) {
            checker.requireOrder(relation.columns(), "Cannot copy %s. To copy it as text, append || '' to it");
        }
        return checker.unverifiedParts;
    }

    private void checkNode(LogicalNode node) {
        ThreadControl.yieldIfNeeded();
        node.getInputs().forEach(this::checkNode);
        if (node instanceof ScanNode scan) {
            scan.outputs().forEach(output -> addScanHazards(scan.table(), scan.getColumn(output), output));
        } else if (node instanceof SharedNode shared && visitedSources.add(shared.source())) {
            checkNode(shared.source().getRows().node());
        }
        if (!hazardsByColumn.isEmpty()) {
            node.getExpressions().forEach(this::checkExpression);
            checkOperator(node);
        }
    }

    private void addScanHazards(Table table, Column column, ColumnReference output) {
        BiConsumer<List<Integer>, @Nullable String> adder = (path, error) -> hazardsByColumn.put(
                output, new Hazard(path, table.getHandle(), new ColumnPart(column.name(), path), error));
        table.getOrderErrors(column).forEach(adder);
        table.listUnverifiedOrders(column).forEach(path -> adder.accept(path, null));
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
                    hazardsByColumn.putAll(
                            unnest.addedColumns().get(outputIndex++), selectField(findHazards(collection), field));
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
        requireOrder(values, "Cannot order or compare %s");
    }

    private void requireOrder(List<? extends Expression> values, String template) {
        values.forEach(value -> findHazards(value).forEach(hazard -> {
            ColumnPart source = hazard.source();
            if (hazard.error() != null) {
                throw new BobbinException(
                        StandardErrorCode.TYPE_MISMATCH,
                        template.formatted("%scolumn %s of %s: %s"
                                .formatted(
                                        source.path().isEmpty() ? "" : "a field in ",
                                        source.columnName(),
                                        hazard.table(),
                                        hazard.error())));
            }
            unverifiedParts.put(hazard.table(), source);
        }));
    }

    private void passColumns(List<? extends Expression> values, List<ColumnReference> outputs) {
        for (int index = 0; index < outputs.size(); index++) {
            passValue(values.get(index), outputs.get(index));
        }
    }

    private void passValue(Expression value, ColumnReference output) {
        hazardsByColumn.putAll(output, findHazards(value));
    }

    private List<Hazard> findHazards(Expression value) {
        if (value instanceof ColumnReference column) {
            return List.copyOf(hazardsByColumn.get(column));
        }
        if (!(value instanceof Expression.Call(String name, List<Expression> arguments, Type type))
                || !(type instanceof VarcharType || ExpressionProperties.isNested(type))) {
            return List.of();
        }
        if (name.equals(Operators.FIELD)
                && arguments.get(1) instanceof Expression.Literal(Type _, Value.LongValue(long field))) {
            return selectField(findHazards(arguments.getFirst()), field);
        }
        List<Hazard> hazards = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            List<Integer> prefix = name.equals(Operators.ROW) ? List.of(index) : List.of();
            if (!prefix.isEmpty() || (PASSING_FUNCTIONS.contains(name) && (index == 0 || !LOOKUPS.contains(name)))) {
                findHazards(arguments.get(index))
                        .forEach(hazard -> hazards.add(hazard.withPath(Columns.concat(prefix, hazard.path()))));
            }
        }
        return hazards;
    }

    private static List<Hazard> selectField(List<Hazard> rowHazards, long field) {
        return rowHazards.stream()
                .filter(hazard -> !hazard.path().isEmpty() && hazard.path().getFirst() == field)
                .map(hazard ->
                        hazard.withPath(hazard.path().subList(1, hazard.path().size())))
                .toList();
    }
}
