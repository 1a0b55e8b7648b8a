package dev.bobbin.execution.join;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.sort.RowSorter;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.JoinBound;
import dev.bobbin.plan.node.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks text among the distinct values of a build operand. An order prefix holds only seven bytes, so all dates of a month
 * would tie if they are stored as text. It is immutable.
 */
final class TextRanks {
    private final Type type;
    private final FlatVector sortedValues;
    private final long[] sortedPrefixes;

    private TextRanks(Type type, Batch operands) {
        this.type = type;
        RowOrder order = new RowOrder(List.of(type), List.of(new SortKey(0, true, false)));
        int[] rows = new RowSorter(order, ThreadControl::yieldIfNeeded).sort(operands);
        Vector values = operands.getColumn(0);
        int count = 0;
        for (int i = 0; i < operands.rowCount() && !values.isNull(rows[i]); i++) {
            if (count == 0 || !ValueOrder.isNotDistinct(type, values, rows[count - 1], values, rows[i])) {
                rows[count++] = rows[i];
            }
        }
        sortedValues = values.gather(rows, count).flatten();
        sortedPrefixes = new long[count];
        order.encodePrefixes(new Batch(count, sortedValues), sortedPrefixes);
    }

    /** Returns null if {@code bound} is null or does not compare text. */
    static @Nullable TextRanks tryCreate(@Nullable JoinBound bound, Batch buildRows, Session session) {
        if (bound == null || bound.right().value().type().getRepresentation() != Representation.BYTES) {
            return null;
        }
        Expression operand = bound.right().value();
        return new TextRanks(operand.type(), new KeyEvaluator(List.of(operand), session).evaluateAll(buildRows));
    }

    /** Replaces the ascending order prefix of each non-null row of {@code values} by its rank. */
    void replacePrefixes(Vector values, long[] prefixes) {
        for (int row = 0; row < values.size(); row++) {
            if (!values.isNull(row)) {
                prefixes[row] = findRank(values, row, prefixes[row]);
            }
        }
    }

    /** Build values have the odd ranks, and any other value has the even rank between its neighbors. */
    private long findRank(Vector values, int row, long prefix) {
        int low = 0;
        int high = sortedPrefixes.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = sortedPrefixes[middle] == prefix
                    ? ValueOrder.compare(type, sortedValues, middle, values, row)
                    : Long.compare(sortedPrefixes[middle], prefix);
            if (order == 0) {
                return 2L * middle + 1;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle;
        }
        return 2L * low;
    }

    long getSizeBytes() {
        return sortedValues.getLogicalSizeBytes() + (long) Long.BYTES * sortedPrefixes.length;
    }
}
