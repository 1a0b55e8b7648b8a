package dev.bobbin.functions.expression;

import static dev.bobbin.core.vector.Simd.INTS;
import static dev.bobbin.core.vector.Simd.LONGS;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Simd;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/** Selects the rows of a column of longs that are in {@code [minimum, maximum]}, with one branch-free test. */
record RangeSelector(int column, long minimum, long maximum) implements Selector {
    /** Returns the selector of a comparison between a column and a literal, or null if {@code predicate} is not one. */
    static @Nullable RangeSelector tryCreate(Expression predicate) {
        if (!(predicate instanceof Call call) || call.arguments().size() != 2) {
            return null;
        }
        boolean mirrored = call.arguments().getFirst() instanceof Literal;
        if (!(call.arguments().get(mirrored ? 1 : 0) instanceof ColumnReference reference)
                || !(call.arguments().get(mirrored ? 0 : 1) instanceof Literal(Type type, Value.LongValue(long bound)))
                || !type.equals(reference.type())
                || bound == Long.MIN_VALUE
                || bound == Long.MAX_VALUE) {
            return null;
        }
        int index = reference.index();
        return switch (call.name()) {
            case Operators.EQUAL -> new RangeSelector(index, bound, bound);
            case Operators.LESS_THAN -> createOpenRange(index, bound, !mirrored, 1);
            case Operators.LESS_THAN_OR_EQUAL -> createOpenRange(index, bound, !mirrored, 0);
            case Operators.GREATER_THAN -> createOpenRange(index, bound, mirrored, 1);
            case Operators.GREATER_THAN_OR_EQUAL -> createOpenRange(index, bound, mirrored, 0);
            default -> null;
        };
    }

    private static RangeSelector createOpenRange(int column, long bound, boolean isUpperBound, int gap) {
        return isUpperBound
                ? new RangeSelector(column, Long.MIN_VALUE, bound - gap)
                : new RangeSelector(column, bound + gap, Long.MAX_VALUE);
    }

    RangeSelector intersect(RangeSelector other) {
        return new RangeSelector(column, Math.max(minimum, other.minimum), Math.min(maximum, other.maximum));
    }

    @Override
    public int select(Batch input, int[] rows, int count, int[] selectedRows) {
        if (minimum > maximum) {
            return 0;
        }
        Vector vector = input.getColumn(column);
        int selectedCount;
        if (vector instanceof DictionaryVector dictionary) {
            selectedCount = selectByEntry(
                    ((LongVector) vector.getBase()).values(), dictionary.ids(), rows, count, selectedRows);
        } else if (count == input.rowCount()) {
            selectedCount = selectFromAll(((LongVector) vector.flatten()).values(), count, selectedRows);
        } else {
            selectedCount = selectFromSubset(((LongVector) vector.flatten()).values(), rows, count, selectedRows);
        }
        return RowLists.removeNulls(vector, selectedRows, selectedCount);
    }

    private int selectFromAll(long[] values, int count, int[] selectedRows) {
        int selectedCount = 0;
        int row = 0;
        for (int bound = Simd.getLoopBound(count); row < bound; row += INTS.length()) {
            long matchBits = findMatches(values, row) | findMatches(values, row + LONGS.length()) << LONGS.length();
            Simd.LANE_INDEXES
                    .add(row)
                    .compress(VectorMask.fromLong(INTS, matchBits))
                    .intoArray(selectedRows, selectedCount);
            selectedCount += Long.bitCount(matchBits);
        }
        for (; row < count; row++) {
            selectedRows[selectedCount] = row;
            selectedCount += countMatch(values[row]);
        }
        return selectedCount;
    }

    /** Returns a bit for each lane of the vector at {@code firstRow}. */
    private long findMatches(long[] values, int firstRow) {
        return jdk.incubator.vector.LongVector.fromArray(LONGS, values, firstRow)
                .sub(minimum)
                .compare(VectorOperators.ULE, maximum - minimum)
                .toLong();
    }

    private int selectFromSubset(long[] values, int[] rows, int count, int[] selectedRows) {
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            selectedRows[selectedCount] = row;
            selectedCount += countMatch(values[row]);
        }
        return selectedCount;
    }

    private int selectByEntry(long[] entries, int[] ids, int[] rows, int count, int[] selectedRows) {
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            selectedRows[selectedCount] = row;
            selectedCount += countMatch(entries[ids[row]]);
        }
        return selectedCount;
    }

    /** Returns 1 if {@code value} is in the range: the unsigned subtraction {@code width - offset} does not borrow. */
    private int countMatch(long value) {
        long width = maximum - minimum;
        long offset = value - minimum;
        return (int) (~((~width & offset) | ((~width | offset) & (width - offset))) >>> 63);
    }
}
