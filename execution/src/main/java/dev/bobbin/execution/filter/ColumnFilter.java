package dev.bobbin.execution.filter;

import dev.bobbin.functions.expression.RowSelector;

/**
 * A runtime filter whose keys are known.
 *
 * @param column the output column of the node below that it tests
 * @param optional whether it may be suspended
 */
public record ColumnFilter(int column, KeyFilter keys, boolean optional) {
    /** Returns a selector for batches that have the tested values in {@code batchColumn}. */
    public RowSelector createSelector(int batchColumn) {
        return optional
                ? new OptionalSelector(keys.createApproximateSelector(batchColumn))
                : keys.createSelector(batchColumn);
    }
}
