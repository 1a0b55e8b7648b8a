package dev.bobbin.execution.filter;

import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.hash.Selections;
import dev.bobbin.execution.task.Parallelizer;
import dev.bobbin.functions.expression.RowSelector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.RuntimeFilter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable superset of the values that can match a join's build side. Whether a value passes depends on that side alone. */
public final class KeyFilter {
    /** Null if the ranges alone decide. */
    private final @Nullable KeySet keys;
    /** Null if unknown. */
    private final @Nullable KeyRanges ranges;

    private final boolean isEmpty;
    private final double density;

    private KeyFilter(@Nullable KeySet keys, @Nullable KeyRanges ranges, boolean isEmpty, double density) {
        this.keys = keys;
        this.ranges = ranges;
        this.isEmpty = isEmpty;
        this.density = density;
    }

    /** {@code parts} hold the keys, which may repeat and be null. */
    public static KeyFilter ofKeys(Type type, List<Vector> parts, Parallelizer parallelizer) {
        if (type.getRepresentation() != Representation.LONG) {
            KeySet keys = new BloomFilter(type, parts, parallelizer);
            KeyRanges ranges = RuntimeFilter.canBound(type) ? KeyRanges.findValues(type, parts) : null;
            return new KeyFilter(keys, ranges, keys.getKeyCount() == 0, 1);
        }
        LongRange range = parts.stream()
                .map(part -> LongRange.of((LongVector) part.flatten()))
                .reduce(LongRange.EMPTY, LongRange::span);
        KeySet keys = KeyBitmap.isApplicable(
                        range, parts.stream().mapToLong(Vector::size).sum())
                ? new KeyBitmap(range, parts)
                : new BloomFilter(type, parts, parallelizer);
        return range.isEmpty()
                ? new KeyFilter(keys, null, true, 1)
                : new KeyFilter(
                        keys,
                        KeyRanges.ofLongs(type, parts, range),
                        false,
                        Math.min(1, (double) keys.getKeyCount() / range.getValueCount()));
    }

    public static KeyFilter ofWords(Type type, SavedWords words) {
        KeySet keys = new BloomFilter(type, words);
        return new KeyFilter(keys, null, keys.getKeyCount() == 0, 1);
    }

    /** {@code parts} hold lower or upper bounds, of which a value must satisfy one. A null bound is unknown, and lets every row pass. */
    public static KeyFilter ofBounds(Type type, List<Vector> parts, boolean areLowerBounds) {
        return new KeyFilter(
                null,
                KeyRanges.findBound(type, parts, areLowerBounds),
                parts.stream().allMatch(part -> part.size() == 0),
                1);
    }

    /** Returns whether no key passes. */
    public boolean isEmpty() {
        return isEmpty;
    }

    /** Returns the share of the keys in its range that pass, or 1 if that is unknown. */
    public double getDensity() {
        return density;
    }

    public long getSizeBytes() {
        return keys == null ? 0 : keys.getSizeBytes();
    }

    /** Returns a predicate over {@code column} that is true for every value that {@link #createSelector} passes. */
    public Expression createPredicate(Expression column) {
        return ranges == null ? Expression.TRUE : ranges.toPredicate(column);
    }

    /** Returns a selector over {@code column} for one thread. */
    public RowSelector createSelector(int column) {
        // A scan prunes by the ranges, so a false positive outside them would pass in only some row groups.
        return createSelector(column, keys instanceof KeyBitmap ? null : ranges);
    }

    /** Returns a faster selector that may also pass values for which {@link #createPredicate} is false. */
    RowSelector createApproximateSelector(int column) {
        return createSelector(column, keys == null ? ranges : null);
    }

    private RowSelector createSelector(int column, @Nullable KeyRanges testedRanges) {
        KeySet.Tester tester = keys != null
                ? keys.createTester()
                : (values, flags) -> Arrays.fill(flags, 0, values.size(), isEmpty ? 0 : -1);
        boolean dropsNulls = keys != null || ranges != null;
        int[][] flags = {new int[0]};
        return (input, selectedRows) -> {
            Vector values = input.getColumn(column);
            flags[0] = Buffers.ensureLength(flags[0], values.size());
            tester.test(values, flags[0]);
            int count = Selections.selectNegative(flags[0], values.size(), selectedRows);
            count = dropsNulls && values.mayHaveNulls() ? retainNonNull(values, selectedRows, count) : count;
            return testedRanges == null ? count : testedRanges.retainRows(values, selectedRows, count);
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

    private static int retainNonNull(Vector values, int[] rows, int count) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            rows[retainedCount] = rows[i];
            retainedCount += values.isNull(rows[i]) ? 0 : 1;
        }
        return retainedCount;
    }
}
