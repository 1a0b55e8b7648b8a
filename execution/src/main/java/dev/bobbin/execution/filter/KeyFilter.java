package dev.bobbin.execution.filter;

import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.hash.Selections;
import dev.bobbin.execution.task.Parallelizer;
import dev.bobbin.functions.expression.RowSelector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable superset of the non-null keys of a join's build side. Whether a key passes depends on the keys alone. */
public final class KeyFilter {
    /** Null unless the keys are 64-bit. */
    private final @Nullable LongRange range;

    private final @Nullable TextRange textRange;
    private final KeySet keys;

    /** {@code parts} hold the keys, which may repeat and be null. */
    public KeyFilter(Type type, List<Vector> parts, Parallelizer parallelizer) {
        range = type.getRepresentation() == Representation.LONG
                ? parts.stream()
                        .map(part -> LongRange.of((LongVector) part.flatten()))
                        .reduce(LongRange.EMPTY, LongRange::span)
                : null;
        textRange = type instanceof VarcharType ? TextRange.find(parts) : null;
        keys = range != null
                        && KeyBitmap.isApplicable(
                                range, parts.stream().mapToLong(Vector::size).sum())
                ? new KeyBitmap(range, parts)
                : new BloomFilter(type, parts, parallelizer);
    }

    /** {@code parts} hold the words of a saved Bloom filter. */
    public KeyFilter(Type type, int wordCount, List<Batch> parts) {
        range = null;
        textRange = null;
        keys = new BloomFilter(type, wordCount, parts);
    }

    /** Returns whether no key passes. */
    public boolean isEmpty() {
        return keys.getKeyCount() == 0;
    }

    /** Returns the share of the keys in its range that pass, or 1 if that is unknown. */
    public double getDensity() {
        return range == null || range.isEmpty() ? 1 : Math.min(1, (double) keys.getKeyCount() / range.getValueCount());
    }

    public long getSizeBytes() {
        return keys.getSizeBytes();
    }

    /** Returns conjuncts over {@code column} that are true for every key that passes. */
    public List<Expression> getBounds(Expression column) {
        if (textRange != null) {
            return createBounds(
                    column, new Value.BytesValue(textRange.minimum()), new Value.BytesValue(textRange.maximum()));
        }
        return range == null || range.isEmpty()
                ? List.of()
                : createBounds(column, Value.of(range.minimum()), Value.of(range.maximum()));
    }

    private static List<Expression> createBounds(Expression column, Value minimum, Value maximum) {
        return List.of(
                createComparison(Operators.GREATER_THAN_OR_EQUAL, column, minimum),
                createComparison(Operators.LESS_THAN_OR_EQUAL, column, maximum));
    }

    private static Expression createComparison(String operator, Expression column, Value bound) {
        return new Expression.Call(
                operator, List.of(column, new Expression.Literal(column.type(), bound)), SimpleType.BOOLEAN);
    }

    /** Returns a selector over {@code column} for one thread. */
    public RowSelector createSelector(int column) {
        KeySet.Tester tester = keys.createTester();
        int[][] flags = {new int[0]};
        return (input, selectedRows) -> {
            Vector values = input.getColumn(column);
            flags[0] = Buffers.ensureLength(flags[0], values.size());
            tester.test(values, flags[0]);
            int count = Selections.selectNegative(flags[0], values.size(), selectedRows);
            // A scan prunes by the bounds, so a false positive outside them would pass in only some row groups.
            if (range != null && keys instanceof BloomFilter) {
                count = retainInRange(values, range, selectedRows, count);
            }
            count = values.mayHaveNulls() ? retainNonNull(values, selectedRows, count) : count;
            return textRange == null ? count : textRange.retainRows(values, selectedRows, count);
        };
    }

    /** Returns a selector of the rows that {@link #createSelector} drops. */
    public RowSelector createInvertedSelector(int column) {
        RowSelector selector = createSelector(column);
        int[][] flags = {new int[0]};
        return (input, selectedRows) -> {
            flags[0] = Buffers.ensureLength(flags[0], input.rowCount());
            Arrays.fill(flags[0], 0, input.rowCount(), -1);
            for (int i = selector.select(input, selectedRows) - 1; i >= 0; i--) {
                flags[0][selectedRows[i]] = 0;
            }
            return Selections.selectNegative(flags[0], input.rowCount(), selectedRows);
        };
    }

    private static int retainInRange(Vector values, LongRange bounds, int[] rows, int count) {
        long[] longs = ((LongVector) values.getBase()).values();
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            long value = longs[values.getBaseRow(rows[i])];
            rows[retainedCount] = rows[i];
            retainedCount += value >= bounds.minimum() && value <= bounds.maximum() ? 1 : 0;
        }
        return retainedCount;
    }

    private static int retainNonNull(Vector values, int[] rows, int count) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            rows[retainedCount] = rows[i];
            retainedCount += values.isNull(rows[i]) ? 0 : 1;
        }
        return retainedCount;
    }
}
