package dev.bobbin.planner.statement;

import static dev.bobbin.core.error.StandardErrorCode.CONSTRAINT_VIOLATION;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.PlannedChange;
import dev.bobbin.plan.QueryPlan;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.TableWrite;
import dev.bobbin.planner.analyzer.change.RowChangeAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.optimizer.OptimizedPlan;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.write.WritePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Puts a {@link TableWrite} on top of the query that computes a statement's rows. */
record WritePlanner(PlannedChange change, WritePlan write, AnalysisContext context) {
    /** More than stage planning lets morsels write without repartitioning their rows. */
    private static final double SCATTERED_PARTITION_COUNT = 1024;

    static WritePlanner of(WritePlan write, String updateType, boolean countsRows, AnalysisContext context) {
        return new WritePlanner(new PlannedChange(write.handle(), updateType, countsRows), write, context);
    }

    PlannedStatement planAppend(Relation rows) {
        return planAppend(rows, listAllColumns());
    }

    /** Plans the rows of a table that takes its column types from them. */
    PlannedStatement planCopy(Relation rows) {
        return planAppend(rows, listAllColumns(), QueryStatements.optimizeRelation(rows, context, true));
    }

    private List<Integer> listAllColumns() {
        return IntStream.range(0, write.columns().size()).boxed().toList();
    }

    /** @param targetColumns the index in {@code write} of each column of {@code rows}; other columns get nulls */
    PlannedStatement planAppend(Relation rows, List<Integer> targetColumns) {
        return planAppend(rows, targetColumns, QueryStatements.optimizeRelation(rows, context, false));
    }

    private PlannedStatement planAppend(Relation rows, List<Integer> targetColumns, OptimizedPlan query) {
        List<Expression> sources = Expressions.referenceAll(rows.getTypes());
        List<Expression> values = new ArrayList<>();
        for (ColumnDefinition column : write.columns()) {
            int source = targetColumns.indexOf(values.size());
            values.add(assignValue(
                    source < 0 ? ExpressionFactory.createNull(column.type()) : sources.get(source), column));
        }
        return planWrite(query, values, write.partitionKeys(), estimatePartitionCount(write, targetColumns, query));
    }

    /**
     * A morsel writes a delete file for each data file that it deletes from. So the rows that a join has scattered are brought
     * together by their old file, and those without one by their partition. The new rows are not sorted.
     */
    PlannedStatement planRowChange(RowChangeAnalyzer.Result changed) {
        OptimizedPlan query = QueryStatements.optimizeRelation(changed.rows(), context, false);
        List<Expression> values =
                new ArrayList<>(Expressions.referenceAll(changed.rows().getTypes()));
        for (int index = 0; index < write.columns().size(); index++) {
            ColumnDefinition column = write.columns().get(index);
            if (!column.nullable()) {
                values.set(index, createConditional(values.getLast(), assignValue(values.get(index), column)));
            }
        }
        WritePlanner unsorted = new WritePlanner(
                change, new WritePlan(write.handle(), write.columns(), write.partitionKeys(), List.of()), context);
        if (!changed.hasJoin()) {
            return unsorted.planWrite(query, values, List.of(), 1);
        }
        Expression path = values.get(write.columns().size());
        List<Expression> keys = new ArrayList<>(List.of(path));
        write.partitionKeys()
                .forEach(key -> keys.add(createConditional(
                        new Expression.Call(Operators.IS_NULL, List.of(path), SimpleType.BOOLEAN), key)));
        return unsorted.planWrite(query, values, keys, SCATTERED_PARTITION_COUNT);
    }

    /** @param keys expressions over {@code values} that are equal for the rows that one morsel should write */
    private PlannedStatement planWrite(
            OptimizedPlan query, List<Expression> values, List<Expression> keys, double keyCount) {
        PlanNode stored = addProjection(query.root(), values);
        List<Expression> valuesAndKeys = new ArrayList<>(Expressions.referenceAll(stored.getOutputTypes()));
        keys.stream().filter(key -> !valuesAndKeys.contains(key)).forEachOrdered(valuesAndKeys::add);
        List<Integer> partitionColumns =
                keys.stream().map(valuesAndKeys::indexOf).distinct().toList();
        TableWrite root = new TableWrite(
                addProjection(stored, valuesAndKeys),
                write.handle(),
                values.size(),
                partitionColumns,
                keyCount,
                write.sortKeys());
        List<Column> columns = List.of(new Column("file", root.getOutputTypes().getFirst()));
        return new PlannedStatement.Write(
                change,
                new PlannedStatement.Query(
                        new QueryPlan(root, columns), query.tables(), false, context.getPrivilegedReadCount() > 0));
    }

    /** A transform has at most as many values as its column. */
    private static double estimatePartitionCount(WritePlan write, List<Integer> targetColumns, OptimizedPlan query) {
        List<Integer> sources = write.partitionKeys().stream()
                .flatMap(key -> Expressions.getReferencedColumns(key).stream().boxed())
                .map(targetColumns::indexOf)
                .filter(source -> source >= 0)
                .distinct()
                .toList();
        return sources.isEmpty() ? 1 : query.distinctCounter().applyAsDouble(sources);
    }

    private static Expression assignValue(Expression source, ColumnDefinition column) {
        Expression value = StoredValues.convertValue(source, column.type());
        if (column.nullable()) {
            return value;
        }
        Expression failure = ExpressionFactory.createFailure(
                CONSTRAINT_VIOLATION, "NULL value not allowed for NOT NULL column: " + column.name(), column.type());
        return new Expression.Call(Operators.COALESCE, List.of(value, failure), column.type());
    }

    private static PlanNode addProjection(PlanNode input, List<Expression> expressions) {
        return expressions.equals(Expressions.referenceAll(input.getOutputTypes()))
                ? input
                : new Project(input, List.copyOf(expressions));
    }

    private static Expression createConditional(Expression condition, Expression value) {
        return new Expression.Call(
                Operators.CASE, List.of(condition, value, ExpressionFactory.createNull(value.type())), value.type());
    }
}
