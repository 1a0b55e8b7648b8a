package dev.bobbin.planner.adaptive;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.RankFilter;
import dev.bobbin.plan.node.Recode;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.spi.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sampled values of the BIGINT columns that have few but widely spread values, as the keys of a small dimension do.
 * A hash stage saves such a column as the codes of a {@link Recode}, and its readers restore the values.
 *
 * @param valuesByColumn by the qualified name of a table column
 */
public record ValueCodes(Map<String, List<Long>> valuesByColumn) {
    private static final double MIN_ROW_COUNT = 1e6;
    /** The dictionary of a frame is small for fewer values. */
    private static final int MIN_VALUE_COUNT = 32;

    private static final double MIN_VALUE_RANGE = 1 << 24;
    /** The values that the sample has once estimate the fraction of rows that get no code. */
    private static final double MAX_UNCODED_FRACTION = 0.1;

    /** Adds the outputs of {@code scan} that are worth coding to {@code valuesByColumn}. */
    static void addValues(TableScan scan, Table table, Map<String, List<Long>> valuesByColumn) {
        for (int output = 0;
                output < scan.outputColumns().size() && scan.estimatedRowCount() >= MIN_ROW_COUNT;
                output++) {
            List<Long> values =
                    listValues(table, scan.columns().get(scan.outputColumns().get(output)));
            if (!values.isEmpty()) {
                valuesByColumn.put(getQualifiedName(scan, output), values);
            }
        }
    }

    private static List<Long> listValues(Table table, Column column) {
        if (column.type() != SimpleType.BIGINT) {
            return List.of();
        }
        LongVector sample =
                (LongVector) table.getSample(List.of(column)).getColumn(0).flatten();
        if (LongRange.of(sample).getValueCount() < MIN_VALUE_RANGE) {
            return List.of();
        }
        Multiset<Long> counts = LinkedHashMultiset.create();
        IntStream.range(0, sample.size())
                .filter(row -> !sample.isNull(row) && sample.values()[row] >= Long.MIN_VALUE + sample.size())
                .forEach(row -> counts.add(sample.values()[row]));
        long singleCount = counts.entrySet().stream()
                .filter(entry -> entry.getCount() == 1)
                .count();
        return counts.elementSet().size() >= MIN_VALUE_COUNT
                        && counts.elementSet().size() <= Short.MAX_VALUE
                        && singleCount <= MAX_UNCODED_FRACTION * counts.size()
                ? List.copyOf(counts.elementSet())
                : List.of();
    }

    private static String getQualifiedName(TableScan scan, int outputColumn) {
        return scan.table() + "."
                + scan.columns().get(scan.outputColumns().get(outputColumn)).name();
    }

    /**
     * Returns the table column whose codes each coded output column gets. A hash key keeps its values, which the other input of a
     * join hashes alike, unless it is one of several keys of a partial aggregate.
     */
    Map<Integer, String> chooseCodedColumns(Pipeline pipeline, StageOutput output, StageSizes stages) {
        Map<Integer, String> codedColumns = new TreeMap<>();
        if (output instanceof StageOutput.Hash hash
                && !valuesByColumn.isEmpty()
                && pipeline.estimate().rowCount() >= MIN_ROW_COUNT) {
            boolean codesKeys = hash.keys().size() > 1
                    && pipeline.root() instanceof Aggregate aggregate
                    && aggregate.step() == Aggregate.Step.PARTIAL;
            List<Type> types = pipeline.root().getOutputTypes();
            for (int column = 0; column < types.size(); column++) {
                String source =
                        types.get(column) == SimpleType.BIGINT ? findSource(pipeline.root(), column, stages) : null;
                if (source != null
                        && valuesByColumn.containsKey(source)
                        && (codesKeys || !hash.keys().contains(column))) {
                    codedColumns.put(column, source);
                }
            }
        }
        return codedColumns;
    }

    /** Returns {@code node} with a {@link Recode} for each output for which {@code sourceByColumn} names a table column. */
    PlanNode recode(PlanNode node, IntFunction<@Nullable String> sourceByColumn) {
        PlanNode recoded = node;
        for (int column : PlanTrees.listColumns(node.getOutputTypes().size())) {
            String source = sourceByColumn.apply(column);
            if (source != null) {
                recoded = new Recode(recoded, column, Objects.requireNonNull(valuesByColumn.get(source)));
            }
        }
        return recoded;
    }

    private static @Nullable String findSource(PlanNode node, int column, StageSizes stages) {
        return switch (node) {
            case TableScan scan -> getQualifiedName(scan, column);
            case ExchangeRead read -> stages.findCodedSource(read, column);
            case Project project
            when project.expressions().get(column) instanceof Expression.ColumnReference source ->
                findSource(project.input(), source.index(), stages);
            case Aggregate aggregate
            when column < aggregate.keys().size() ->
                findSource(aggregate.input(), aggregate.keys().get(column), stages);
            case Window window
            when column < window.input().getOutputTypes().size() -> findSource(window.input(), column, stages);
            case Filter _, RuntimeFilter _, RankFilter _, Union _ ->
                findSource(node.getInputs().getFirst(), column, stages);
            case Join join -> {
                int source = join.outputColumns().get(column);
                int leftCount = join.left().getOutputTypes().size();
                yield source < leftCount
                        ? findSource(join.left(), source, stages)
                        : findSource(join.right(), source - leftCount, stages);
            }
            default -> null;
        };
    }
}
