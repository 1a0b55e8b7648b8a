package dev.bobbin.planner.logical;

import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One call of an aggregate function. */
public record Aggregation(
        ColumnReference output,
        String name,
        List<ColumnReference> arguments,
        @Nullable ColumnReference filter,
        boolean distinct,
        List<OrderKey> orderBy) {
    public Aggregation(ColumnReference output, String name, List<ColumnReference> arguments) {
        this(output, name, arguments, null, false, List.of());
    }

    public Aggregation withOutput(ColumnReference newOutput) {
        return new Aggregation(newOutput, name, arguments, filter, distinct, orderBy);
    }

    public Aggregation withFilter(@Nullable ColumnReference newFilter) {
        return new Aggregation(output, name, arguments, newFilter, distinct, orderBy);
    }

    public List<ColumnReference> getInputColumns() {
        List<ColumnReference> columns = new ArrayList<>(arguments);
        if (filter != null) {
            columns.add(filter);
        }
        columns.addAll(OrderKey.getColumns(orderBy));
        return columns;
    }

    public Aggregation renameColumns(UnaryOperator<ColumnReference> mapping) {
        return new Aggregation(
                mapping.apply(output),
                name,
                Columns.rename(arguments, mapping),
                filter == null ? null : mapping.apply(filter),
                distinct,
                OrderKey.rename(orderBy, mapping));
    }

    public Aggregation withoutDistinct() {
        return new Aggregation(output, name, arguments, filter, false, orderBy);
    }

    /** Returns the result for a group in which this call reads no row. */
    public Expression computeEmptyResult() {
        Accumulator accumulator = getFunction().createAccumulator();
        accumulator.ensureGroupCount(1);
        return new Expression.Literal(
                output.type(), accumulator.getResults(0, 1).getValue(0));
    }

    public AggregateFunction getFunction() {
        return FunctionRegistry.getAggregate(name, Expressions.getTypes(arguments));
    }
}
