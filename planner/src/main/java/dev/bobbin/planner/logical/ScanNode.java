package dev.bobbin.planner.logical;

import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.spi.Table;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads each of {@code columns} into the output at the same index. */
public record ScanNode(Table table, List<Column> columns, List<ColumnReference> outputs) implements LogicalNode {
    public ScanNode {
        outputs = new IndexedList<>(outputs);
    }

    public Column getColumn(ColumnReference output) {
        return columns.get(outputs.indexOf(output));
    }

    public boolean readsOnlyPathColumns(Expression expression) {
        return Columns.retain(outputs, Expressions.getReferencedColumns(expression)).stream()
                .map(this::getColumn)
                .allMatch(table::isPathColumn);
    }

    @Override
    public void addOutputsTo(List<ColumnReference> target) {
        target.addAll(outputs);
    }

    @Override
    public List<Expression> getExpressions() {
        return List.of();
    }

    @Override
    public List<LogicalNode> getInputs() {
        return List.of();
    }

    @Override
    public ScanNode withInputs(List<LogicalNode> inputs) {
        return this;
    }

    @Override
    public ScanNode renameColumns(UnaryOperator<ColumnReference> mapping) {
        return new ScanNode(table, columns, Columns.rename(outputs, mapping));
    }
}
