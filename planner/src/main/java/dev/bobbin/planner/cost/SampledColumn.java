package dev.bobbin.planner.cost;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.statistics.ColumnSample;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The values of a table column, or of an expression of one, in the table's sample. They are computed on first use. */
final class SampledColumn {
    /** A sample consists of blocks of this many adjacent rows. */
    static final int BLOCK_ROW_COUNT = 32;

    private final SampleEvaluator evaluator;
    private final long tableRowCount;
    private final Type type;
    private final Supplier<Optional<FlatVector>> values;
    private final Supplier<Double> distinctCount = Suppliers.memoize(this::computeDistinctCount);
    private final Map<Expression, SampledColumn> derivedColumns = new HashMap<>();

    private SampledColumn(
            SampleEvaluator evaluator, long tableRowCount, Type type, Supplier<Optional<FlatVector>> values) {
        this.evaluator = evaluator;
        this.tableRowCount = tableRowCount;
        this.type = type;
        this.values = Suppliers.memoize(values::get);
    }

    static SampledColumn of(Table table, Column column, SampleEvaluator evaluator) {
        return new SampledColumn(
                evaluator,
                table.getRowCount(),
                column.type(),
                () -> Optional.of(table.getSample(List.of(column)))
                        .filter(sample -> sample.rowCount() > 0)
                        .map(sample -> sample.getColumn(0).flatten()));
    }

    /** Returns the values of {@code expression}, which reads only this column. */
    SampledColumn derive(Expression expression) {
        return derivedColumns.computeIfAbsent(
                Expressions.mapColumns(expression, _ -> 0),
                unary -> new SampledColumn(evaluator, tableRowCount, unary.type(), () -> evaluate(unary)));
    }

    Optional<FlatVector> getValues() {
        return values.get();
    }

    /** Returns the estimated distinct values in the whole table, or infinity if there is no sample. */
    double getDistinctCount() {
        return distinctCount.get();
    }

    /** Returns the fraction of the rows that have the most frequent value, which may be null only if {@code withNulls}. */
    double computeTopFraction(boolean withNulls) {
        FlatVector sample = values.get().orElse(null);
        if (sample == null) {
            return 1;
        }
        Map<Value, Integer> firstRows = new HashMap<>();
        Multiset<Value> counts = HashMultiset.create();
        int topCount = 0;
        for (int row = 0; row < sample.size(); row++) {
            if (withNulls || !sample.isNull(row)) {
                Value value = sample.getValue(row);
                int count = counts.add(value, 1) + 1;
                // Repeats inside one block show that the table is clustered, not that the value is frequent.
                if (row - firstRows.merge(value, row, Math::min) >= BLOCK_ROW_COUNT) {
                    topCount = Math.max(topCount, count);
                }
            }
        }
        return (double) topCount / sample.size();
    }

    /** Returns the fraction of the sampled rows that equal an earlier one in {@code columns}, which are of one table. */
    static double computeRepeatedFraction(List<SampledColumn> columns, boolean withNulls) {
        List<FlatVector> samples =
                columns.stream().flatMap(column -> column.values.get().stream()).toList();
        if (samples.size() < columns.size()) {
            return 1;
        }
        int rowCount = samples.stream().mapToInt(FlatVector::size).min().orElseThrow();
        List<List<Value>> rows = IntStream.range(0, rowCount)
                .mapToObj(row -> Lists.transform(samples, sample -> sample.getValue(row)))
                .filter(row -> withNulls || !row.contains(Value.NULL))
                .toList();
        return 1 - (double) Set.copyOf(rows).size() / Math.max(1, rows.size());
    }

    /** Compares the first limits of each block with the points of the other blocks, since adjacent rows of a table often have close values. */
    static double computeFractionBetween(Type type, FlatVector points, FlatVector lowerLimits, FlatVector upperLimits) {
        long pairCount = 0;
        long matchCount = 0;
        for (int row = 0; row < Math.min(lowerLimits.size(), upperLimits.size()); row += BLOCK_ROW_COUNT) {
            pairCount += points.size();
            for (int point = 0;
                    point < points.size() && !lowerLimits.isNull(row) && !upperLimits.isNull(row);
                    point++) {
                if (point / BLOCK_ROW_COUNT != row / BLOCK_ROW_COUNT
                        && !points.isNull(point)
                        && ValueOrder.compare(type, lowerLimits, row, points, point) <= 0
                        && ValueOrder.compare(type, points, point, upperLimits, row) <= 0) {
                    matchCount++;
                }
            }
        }
        // A few matches may be a coincidence of two blocks.
        return matchCount <= 4 * BLOCK_ROW_COUNT ? 0 : (double) matchCount / pairCount;
    }

    private Optional<FlatVector> evaluate(Expression unary) {
        return values.get()
                .flatMap(input -> evaluator.tryEvaluate(each ->
                        each.evaluate(unary, new Batch(input.size(), input)).flatten()));
    }

    private double computeDistinctCount() {
        return values.get()
                .map(sample -> new ColumnSample(
                                type, sample, Collections.nCopies(sample.size() / BLOCK_ROW_COUNT, BLOCK_ROW_COUNT))
                        .estimateStatistics(tableRowCount)
                        .distinctCount())
                .orElse(Double.POSITIVE_INFINITY);
    }
}
