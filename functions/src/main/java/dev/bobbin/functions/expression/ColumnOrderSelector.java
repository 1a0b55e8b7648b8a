package dev.bobbin.functions.expression;

import dev.bobbin.core.type.Representation;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanSelections;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Gatherer;
import dev.bobbin.functions.kernel.LongComparisons;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import org.jspecify.annotations.Nullable;

/** Selects the rows in which one column of longs is less than another, or also equal, without branches. */
final class ColumnOrderSelector implements Selector {
    private final int lesserColumn;
    private final int greaterColumn;
    private final boolean orEqual;
    private final Gatherer lesserGatherer = new Gatherer();
    private final Gatherer greaterGatherer = new Gatherer();
    private boolean[] results = new boolean[0];

    private ColumnOrderSelector(ColumnReference lesser, ColumnReference greater, boolean orEqual) {
        lesserColumn = lesser.index();
        greaterColumn = greater.index();
        this.orEqual = orEqual;
    }

    /** Returns the selector of an inequality between two columns, or null if {@code predicate} is not one. */
    static @Nullable Selector tryCreate(Expression predicate) {
        if (!(predicate instanceof Call call)
                || call.arguments().size() != 2
                || !(call.arguments().get(0) instanceof ColumnReference left)
                || !(call.arguments().get(1) instanceof ColumnReference right)
                || !left.type().equals(right.type())
                || left.type().getRepresentation() != Representation.LONG) {
            return null;
        }
        return switch (call.name()) {
            case Operators.LESS_THAN -> new ColumnOrderSelector(left, right, false);
            case Operators.LESS_THAN_OR_EQUAL -> new ColumnOrderSelector(left, right, true);
            case Operators.GREATER_THAN -> new ColumnOrderSelector(right, left, false);
            case Operators.GREATER_THAN_OR_EQUAL -> new ColumnOrderSelector(right, left, true);
            default -> null;
        };
    }

    @Override
    public int select(Batch input, int[] rows, int count, int[] selectedRows) {
        boolean sparse = count < input.rowCount();
        LongVector lesser = loadColumn(input.getColumn(lesserColumn), rows, count, sparse, lesserGatherer);
        LongVector greater = loadColumn(input.getColumn(greaterColumn), rows, count, sparse, greaterGatherer);
        results = Buffers.ensureLength(results, count);
        LongComparisons.compare(lesser.values(), greater.values(), count, orEqual ? 0b011 : 0b001, results);
        int selectedCount = BooleanSelections.copyFlagged(rows, results, true, count, selectedRows);
        selectedCount = RowLists.removeNulls(input.getColumn(lesserColumn), selectedRows, selectedCount);
        return RowLists.removeNulls(input.getColumn(greaterColumn), selectedRows, selectedCount);
    }

    private static LongVector loadColumn(Vector column, int[] rows, int count, boolean sparse, Gatherer gatherer) {
        return (LongVector) gatherer.flatten(sparse ? gatherer.gather(column, rows, count) : column);
    }
}
