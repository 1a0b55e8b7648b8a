package dev.bobbin.planner.cost;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Comparison;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.Table;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Estimates the selectivity of a scan's filter by evaluating it on the table's sample, which captures skew and correlation.
 *
 * <p>A sample consists of blocks of adjacent rows, so on a sorted column it can miss a narrow range or count it several
 * times over. With few separate matches it therefore only bounds an estimate from the column statistics.
 */
final class SampleFilter {
    private static final int MIN_RUN_COUNT = 4;

    /** The fraction of a table that can lie between the blocks of its sample. */
    private static final double SAMPLE_RESOLUTION = 0.02;

    private record Key(Table table, List<Column> columns, Expression predicate) {}

    private record Matches(BitSet rows, int sampleRowCount) {
        double getFraction() {
            return Math.max(0.5, rows.cardinality()) / sampleRowCount;
        }

        boolean isReliable(Table table) {
            int runCount = 0;
            for (int row = rows.nextSetBit(0);
                    row >= 0 && runCount < MIN_RUN_COUNT;
                    row = rows.nextSetBit(rows.nextClearBit(row))) {
                runCount++;
            }
            return runCount == MIN_RUN_COUNT
                    || getFraction() > 2 * SAMPLE_RESOLUTION
                    || sampleRowCount >= table.getRowCount();
        }
    }

    private final SampleEvaluator evaluator;
    private final Map<Key, Optional<Matches>> cache = new HashMap<>();

    SampleFilter(SampleEvaluator evaluator) {
        this.evaluator = evaluator;
    }

    /** @param input the estimate for {@code scan} */
    double estimateSelectivity(ScanNode scan, List<Expression> conjuncts, NodeEstimate input) {
        if (conjuncts.isEmpty()) {
            return 1;
        }
        Optional<Matches> matches = findMatches(scan, conjuncts);
        if (matches.isPresent() && matches.get().isReliable(scan.table())) {
            return matches.get().getFraction();
        }
        Collection<List<Expression>> groups = conjuncts.stream()
                .collect(Collectors.groupingBy(
                        Expressions::getReferencedColumns, LinkedHashMap::new, Collectors.toList()))
                .values();
        double estimate = groups.size() == 1
                ? estimateRange(scan, conjuncts).orElseGet(() -> Selectivity.estimateOnOneColumn(conjuncts, input))
                : groups.stream()
                        .mapToDouble(group -> estimateSelectivity(scan, group, input))
                        .reduce(1, (first, second) -> first * second);
        return matches.map(Matches::getFraction)
                .filter(fraction -> estimate > fraction + SAMPLE_RESOLUTION)
                .orElse(estimate);
    }

    /** Assumes that the values are uniform between the column's bounds, if each conjunct compares it with a literal. */
    private static Optional<Double> estimateRange(ScanNode scan, List<Expression> conjuncts) {
        List<Expression> operands = Expressions.getChildren(conjuncts.getFirst());
        if (operands.isEmpty() || !(operands.getFirst() instanceof ColumnReference column)) {
            return Optional.empty();
        }
        ColumnStatistics statistics = Costs.getStatistics(scan.table(), scan.getColumn(column));
        if (!(statistics.minimum() instanceof Value.LongValue(long minimum))
                || !(statistics.maximum() instanceof Value.LongValue(long maximum))) {
            return Optional.empty();
        }
        double low = (double) minimum;
        double high = (double) maximum;
        for (Expression conjunct : conjuncts) {
            Comparison comparison = conjunct instanceof Call call
                    ? Comparison.find(call.name()).orElse(Comparison.EQUAL)
                    : Comparison.EQUAL;
            List<Expression> arguments = Expressions.getChildren(conjunct);
            if (comparison == Comparison.EQUAL
                    || comparison == Comparison.NOT_EQUAL
                    || !arguments.getFirst().equals(column)
                    || !(arguments.getLast() instanceof Literal literal
                            && literal.value() instanceof Value.LongValue(long bound))) {
                return Optional.empty();
            }
            if (comparison == Comparison.LESS_THAN || comparison == Comparison.LESS_THAN_OR_EQUAL) {
                high = Math.min(high, (double) bound);
            } else {
                low = Math.max(low, (double) bound);
            }
        }
        return Optional.of(Math.max(1, high - low + 1) / ((double) maximum - (double) minimum + 1));
    }

    private Optional<Matches> findMatches(ScanNode scan, List<Expression> conjuncts) {
        Optional<Matches> all = findMatches(scan, conjuncts.getFirst());
        for (Expression conjunct : conjuncts.subList(1, conjuncts.size())) {
            all = all.flatMap(earlier -> findMatches(scan, conjunct)
                    .map(matches ->
                            new Matches(Columns.intersect(earlier.rows(), matches.rows()), earlier.sampleRowCount())));
        }
        return all;
    }

    private Optional<Matches> findMatches(ScanNode scan, Expression conjunct) {
        // A routine's loop may not end for a row that another conjunct excludes.
        if (CallProperties.containsCall(conjunct, call -> call.name().equals(Operators.LOOP))) {
            return Optional.empty();
        }
        List<ColumnReference> read = Columns.retain(scan.outputs(), Expressions.getReferencedColumns(conjunct));
        Expression predicate = Expressions.replaceColumns(
                conjunct, column -> new ColumnReference(read.indexOf(column), column.type()));
        return cache.computeIfAbsent(
                new Key(scan.table(), read.stream().map(scan::getColumn).toList(), predicate), this::evaluate);
    }

    private Optional<Matches> evaluate(Key key) {
        Batch sample = key.table().getSample(key.columns());
        if (sample.rowCount() == 0) {
            return Optional.empty();
        }
        return evaluator.tryEvaluate(each -> new Matches(each.select(key.predicate(), sample), sample.rowCount()));
    }
}
