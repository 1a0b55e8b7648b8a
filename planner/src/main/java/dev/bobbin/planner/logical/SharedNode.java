package dev.bobbin.planner.logical;

import static com.google.common.base.Verify.verify;

import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads each of {@code columns} of {@code source} into the output at the same index. All copies of it have the same rows. */
public record SharedNode(SharedRelation source, List<ColumnReference> columns, List<ColumnReference> outputs)
        implements LogicalNode {
    /** Returns a reader of {@code relation} whose outputs have the IDs of the relation's columns. */
    public static SharedNode create(LogicalRelation relation) {
        List<ColumnReference> columns = relation.columns().stream().distinct().toList();
        return new SharedNode(new SharedRelation(new LogicalRelation(relation.node(), columns)), columns, columns);
    }

    /** Returns a reader of all outputs of {@code node}, with the same IDs. */
    public static SharedNode create(LogicalNode node) {
        return create(new LogicalRelation(node, node.getOutputs()));
    }

    public ColumnReference getColumn(ColumnReference output) {
        return columns.get(outputs.indexOf(output));
    }

    @Override
    public void addOutputsTo(List<ColumnReference> target) {
        target.addAll(outputs);
    }

    @Override
    public List<ColumnReference> getExpressions() {
        return source.getOuterColumns();
    }

    @Override
    public List<LogicalNode> getInputs() {
        return List.of();
    }

    @Override
    public SharedNode withInputs(List<LogicalNode> inputs) {
        return this;
    }

    /** All readers must agree on the outer columns of {@code source}, so {@code mapping} must keep them. */
    @Override
    public SharedNode renameColumns(UnaryOperator<ColumnReference> mapping) {
        verify(
                Columns.rename(getExpressions(), mapping).equals(getExpressions()),
                "A rewrite renamed one of the outer columns %s of a shared relation",
                getExpressions());
        return new SharedNode(source, columns, Columns.rename(outputs, mapping));
    }
}
