package dev.bobbin.planner.cost;

import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.geospatial.SpatialJoinFunctions;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The expected output of a node. Columns are estimated on demand, since most are never asked for. */
public final class NodeEstimate {

    private static final double MAX_DICTIONARY_SIZE = 4096;
    private static final double MAX_SCATTERED_GROUP_SIZE = 16;
    private static final double MAX_REPEATED_FRACTION = 0.05;
    private static final double MAX_RARE_VALUE_FRACTION = 0.001;

    /** Allows for the error in the estimate of a join with a unique key. */
    private static final double MAX_ROWS_PER_SOURCE_ROW = 1.1;

    /** The number of results that a function has at most, or typically. */
    private static final Map<String, Double> RESULT_COUNTS = Map.of(
            "year",
            20.0,
            "quarter",
            4.0,
            "month",
            12.0,
            "week",
            53.0,
            "day",
            31.0,
            "day_of_week",
            7.0,
            "hour",
            24.0,
            SpatialJoinFunctions.FIND_CELL,
            (double) SpatialJoinFunctions.CELL_COUNT);

    private final double rowCount;
    private final Function<ColumnReference, ColumnEstimate> columns;
    private final Map<Integer, ColumnEstimate> cache = new HashMap<>();

    NodeEstimate(double rowCount, Function<ColumnReference, ColumnEstimate> columns) {
        this.rowCount = Math.clamp(rowCount, 1, 1e30);
        this.columns = columns;
    }

    public double getRowCount() {
        return rowCount;
    }

    NodeEstimate withRowCount(double newRowCount) {
        return new NodeEstimate(newRowCount, this::getColumn);
    }

    ColumnEstimate getColumn(ColumnReference column) {
        return cache.computeIfAbsent(column.index(), _ -> columns.apply(column));
    }

    ColumnEstimate estimate(Expression expression) {
        ColumnEstimate bound = estimateFromArguments(expression);
        if (expression instanceof ColumnReference || bound.sample() == null) {
            return bound;
        }
        boolean canEvaluate = Expressions.getReferencedColumns(expression).cardinality() == 1
                && CallProperties.isDeterministic(expression)
                && !CallProperties.containsCall(expression, call -> call.name().equals(Operators.ROW_VALUE));
        return new ColumnEstimate(
                bound.distinctCount(),
                bound.nullFraction(),
                bound.sizeBytes(),
                bound.source(),
                canEvaluate ? bound.sample().derive(expression) : null,
                true);
    }

    private ColumnEstimate estimateFromArguments(Expression expression) {
        ThreadControl.yieldIfNeeded();
        if (expression instanceof ColumnReference column) {
            return getColumn(column);
        }
        ColumnEstimate widest = Expressions.getChildren(expression).stream()
                .map(this::estimateFromArguments)
                .max(Comparator.comparingDouble(ColumnEstimate::distinctCount))
                .orElseGet(() -> createUnknown(expression.type(), -1, 1));
        double limit = expression.type() == SimpleType.BOOLEAN ? 2 : Double.MAX_VALUE;
        if (expression instanceof Call call) {
            limit = call.name().equals(Operators.CASE)
                    ? Math.min(limit, countCaseResults(call))
                    : RESULT_COUNTS.getOrDefault(call.name(), limit);
        }
        return new ColumnEstimate(
                Math.min(widest.distinctCount(), limit),
                widest.nullFraction(),
                Costs.getValueSizeBytes(expression.type()),
                widest.source(),
                widest.sample(),
                true);
    }

    /** Returns the number of results of a CASE if all are literals, and else infinity. */
    private static double countCaseResults(Call call) {
        List<List<Expression>> branches = Lists.partition(call.arguments(), 2);
        return branches.stream().allMatch(branch -> branch.getLast() instanceof Literal)
                ? branches.size()
                : Double.POSITIVE_INFINITY;
    }

    /** Returns the distinct values of {@code column}, without regard to the rows that joins on other columns drop. */
    public double countValues(ColumnReference column) {
        return getColumn(column).refineDistinctCount();
    }

    public double getNullFraction(Expression expression) {
        return estimate(expression).nullFraction();
    }

    /** Returns the fraction of the rows that have the most frequent combination of {@code keys}, or 1 if that is unknown. */
    public double estimateTopFraction(List<ColumnReference> keys) {
        double fraction = 1;
        for (ColumnReference key : keys) {
            ColumnEstimate column = getColumn(key);
            if (column.sample() != null) {
                fraction = Math.min(
                        fraction,
                        Math.max(column.nullFraction(), column.sample().computeTopFraction(column.derived())));
            }
        }
        return Math.max(fraction, 1 / countDistinct(keys));
    }

    /** Returns the fraction of the values of {@code point} between the limits of a row of {@code other}, or 0 without samples. */
    public double estimateFractionBetween(Expression point, NodeEstimate other, Expression lower, Expression upper) {
        List<FlatVector> samples = Stream.of(estimate(point), other.estimate(lower), other.estimate(upper))
                .map(ColumnEstimate::sample)
                .filter(Objects::nonNull)
                .flatMap(sample -> sample.getValues().stream())
                .toList();
        return samples.size() == 3
                        && other.estimate(lower).source().id()
                                == other.estimate(upper).source().id()
                ? SampledColumn.computeFractionBetween(point.type(), samples.get(0), samples.get(1), samples.get(2))
                : 0;
    }

    /** Returns whether the sample shows that no value of {@code expression}, apart from null, is frequent. */
    public boolean hasOnlyRareValues(Expression expression) {
        SampledColumn sample = estimate(expression).sample();
        return sample != null && sample.computeTopFraction(false) <= MAX_RARE_VALUE_FRACTION;
    }

    /** Returns whether the {@code keys} of some one table form small groups, whose rows are far apart in it. Further keys only divide those groups. */
    public boolean hasScatteredGroups(List<ColumnReference> keys) {
        return keys.stream()
                .filter(key ->
                        getColumn(key).sample() != null && getColumn(key).nullFraction() <= MAX_REPEATED_FRACTION)
                .collect(Collectors.groupingBy(key -> getColumn(key).source()))
                .entrySet()
                .stream()
                .anyMatch(entry -> hasScatteredGroups(entry.getValue(), entry.getKey()));
    }

    private boolean hasScatteredGroups(List<ColumnReference> keys, ColumnEstimate.Source source) {
        List<SampledColumn> samples = Lists.transform(
                keys, key -> Objects.requireNonNull(getColumn(key).sample()));
        boolean hasUnknownNulls = keys.stream().anyMatch(key -> getColumn(key).derived());
        // A join that repeats the table's rows returns the repeats next to each other.
        return rowCount <= MAX_ROWS_PER_SOURCE_ROW * source.rowCount()
                && rowCount <= MAX_SCATTERED_GROUP_SIZE * countDistinct(keys)
                && SampledColumn.computeRepeatedFraction(samples, hasUnknownNulls) <= MAX_REPEATED_FRACTION;
    }

    /** Returns the row count as a fraction of that of the whole table, or aggregate, from which {@code expression} comes. */
    public double estimateKeptFraction(Expression expression) {
        return rowCount / estimate(expression).source().unfilteredRowCount();
    }

    /** Like {@link #getRowSizeBytes}, but a column with few values counts as the dictionary IDs that joins and exchanges copy. */
    public double estimateCopiedBytes(List<ColumnReference> outputs) {
        return outputs.stream()
                .map(this::getColumn)
                .mapToDouble(column -> column.distinctCount() <= MAX_DICTIONARY_SIZE
                        ? Math.min(column.sizeBytes(), Long.BYTES)
                        : column.sizeBytes())
                .sum();
    }

    /** Returns the bytes of a value in an exchange, which packs integers and keeps dictionaries. */
    public double estimateEncodedBytes(Expression expression) {
        ColumnEstimate column = estimate(expression);
        double distinctCount = column.refineDistinctCount();
        return distinctCount <= MAX_DICTIONARY_SIZE
                ? DoubleMath.log2(distinctCount + 1) / Byte.SIZE
                : column.sizeBytes();
    }

    /** Returns the number of distinct combinations of {@code keys}. */
    public double countDistinct(List<? extends Expression> keys) {
        Map<ColumnEstimate.Source, Double> bySource = new LinkedHashMap<>();
        for (Expression key : keys) {
            ColumnEstimate column = estimate(key);
            bySource.merge(column.source(), column.refineDistinctCount(), (first, second) -> first * second);
        }
        double count = 1;
        for (Map.Entry<ColumnEstimate.Source, Double> entry : bySource.entrySet()) {
            count *= Math.min(entry.getValue(), entry.getKey().rowCount());
        }
        return Math.clamp(count, 1, rowCount);
    }

    public double getRowSizeBytes(List<? extends Expression> outputs) {
        return outputs.stream()
                .mapToDouble(output -> estimate(output).sizeBytes())
                .sum();
    }

    static ColumnEstimate createUnknown(Type type, int sourceId, double rowCount) {
        return new ColumnEstimate(
                Math.max(1, rowCount),
                0,
                Costs.getValueSizeBytes(type),
                new ColumnEstimate.Source(sourceId, rowCount, rowCount));
    }
}
