package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a scan returns. One request serves the splits of a task in turn.
 *
 * @param outputColumns indexes into {@code columns}
 * @param filters the scan applies all of them, in this order, each to the rows that passed the previous ones
 * @param pruningPredicate a predicate over {@code columns}; the scan may skip any rows for which it is not true
 * @param progressListener the scan calls it at least once for each batch of input, also if no row passes; it may block or throw
 */
public record ScanRequest(
        List<Column> columns,
        List<Integer> outputColumns,
        List<ScanFilter> filters,
        Expression pruningPredicate,
        ScanProgressListener progressListener) {
    /** Returns a request for every row of {@code columns}. */
    public static ScanRequest ofColumns(List<Column> columns) {
        List<Integer> outputColumns = IntStream.range(0, columns.size()).boxed().toList();
        return new ScanRequest(columns, outputColumns, List.of(), Expression.TRUE, _ -> {});
    }
}
