package dev.bobbin.planner.logical;

import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Saves all rows of its input before it returns one, so that every error of the input is raised even if the reader stops early. Unlike a
 * {@link SharedNode}, its input is a part of the same plan. Only error deferral creates it, and replaces it where it can.
 *
 * @param errors the columns whose errors the input raises
 */
public record MaterializeNode(LogicalNode input, List<ColumnReference> errors) implements SingleInputNode {
    @Override
    public void addOutputsTo(List<ColumnReference> target) {
        input.addOutputsTo(target);
    }

    @Override
    public List<ColumnReference> getExpressions() {
        return errors;
    }

    @Override
    public MaterializeNode withInput(LogicalNode newInput) {
        return new MaterializeNode(newInput, errors);
    }

    @Override
    public MaterializeNode renameColumns(UnaryOperator<ColumnReference> mapping) {
        return new MaterializeNode(input, Columns.rename(errors, mapping));
    }
}
