package dev.bobbin.plan.node;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import java.util.List;

/**
 * Reads the morsel's splits for {@code inputId} and keeps the rows for which {@code filter} is true.
 *
 * @param inputId 0 in the planner's output, and unique in a fragment
 * @param columns the columns that the filter or the output needs
 * @param filter a predicate over {@code columns}
 * @param outputColumns indexes into {@code columns}
 * @param estimatedRowCount the rows that are expected to pass the filter
 */
public record TableScan(
        int inputId,
        TableHandle table,
        List<Column> columns,
        Expression filter,
        List<Integer> outputColumns,
        double estimatedRowCount)
        implements LeafNode {
    public TableScan withInputId(int newInputId) {
        return new TableScan(newInputId, table, columns, filter, outputColumns, estimatedRowCount);
    }

    @Override
    public List<Type> getOutputTypes() {
        return outputColumns.stream().map(index -> columns.get(index).type()).toList();
    }
}
