package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a scan returns. One request serves the splits of a task in turn.
 *
 * @param outputColumns indexes into {@code columns}
 * @param filters the scan applies all of them, in this order, each to the rows that passed the previous ones
 * @param pruningPredicate a predicate over {@code columns}; the scan may skip any rows for which it is not true
 * @param progressListener the scan calls it at least once for each batch of input, also if no row passes; it may block or throw
 * @param valueColumnsByFlag for each flag of a {@linkplain DeferredColumns deferred column}, its value; both are indexes into {@code columns}, which
 *     has the stored column at each. No filter or predicate reads them.
 * @param fieldsByColumn the {@linkplain FieldColumns field} that the scan returns and filters in place of the row at each index of {@code columns}
 */
public record ScanRequest(
        List<Column> columns,
        List<Integer> outputColumns,
        List<ScanFilter> filters,
        Expression pruningPredicate,
        ScanProgressListener progressListener,
        Map<Integer, Integer> valueColumnsByFlag,
        Map<Integer, Column> fieldsByColumn) {
    /** Creates a request without deferred columns and fields. */
    public ScanRequest(
            List<Column> columns,
            List<Integer> outputColumns,
            List<ScanFilter> filters,
            Expression pruningPredicate,
            ScanProgressListener progressListener) {
        this(columns, outputColumns, filters, pruningPredicate, progressListener, Map.of(), Map.of());
    }

    /** Returns a request for every row of {@code columns}. */
    public static ScanRequest ofColumns(List<Column> columns) {
        List<Integer> outputColumns = IntStream.range(0, columns.size()).boxed().toList();
        return new ScanRequest(columns, outputColumns, List.of(), Expression.TRUE, _ -> {});
    }

    /** @param newColumns starts with {@link #columns} */
    public ScanRequest withFilters(List<Column> newColumns, List<ScanFilter> newFilters) {
        return new ScanRequest(
                newColumns,
                outputColumns,
                newFilters,
                pruningPredicate,
                progressListener,
                valueColumnsByFlag,
                fieldsByColumn);
    }

    public ScanRequest withProgressListener(ScanProgressListener listener) {
        return new ScanRequest(
                columns, outputColumns, filters, pruningPredicate, listener, valueColumnsByFlag, fieldsByColumn);
    }

    public boolean isDeferred(int column) {
        return valueColumnsByFlag.containsKey(column) || valueColumnsByFlag.containsValue(column);
    }
}
