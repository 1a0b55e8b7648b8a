package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.ValuesNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Computes the coarser sets of a large rollup from the next finer one, instead of copying every finest group once for each
 * set. It rewrites the form that {@link GroupingSetPlanner} builds: {@code merge} over {@code expand} over {@code finest}.
 * Both uses of {@code finest} have the same rows.
 *
 * @param emptySetRows the rows that are appended to those of {@code expand}, with its columns
 * @param mergeInputs the columns of {@code expand}, as {@code merge} names them
 */
public record RollupCascade(
        AggregateNode merge,
        List<ColumnReference> mergeInputs,
        List<List<Expression>> emptySetRows,
        ExpandNode expand,
        AggregateNode finest) {
    /** The expanded rows that a level must avoid to offset the cost of its two stages. */
    private static final double MIN_SAVED_ROW_COUNT = 2e6;

    /** Each level doubles the logical plan below it. */
    private static final int MAX_LEVEL_COUNT = 2;

    public static LogicalNode rewrite(LogicalNode root, ColumnAllocator allocator, Estimator estimator) {
        return LogicalNodes.rewriteBottomUp(
                root,
                node -> findRollup(node)
                        .map(rollup -> rollup.splitLevels(MAX_LEVEL_COUNT, allocator, estimator))
                        .orElse(node));
    }

    private static Optional<RollupCascade> findRollup(LogicalNode node) {
        if (!(node instanceof AggregateNode merge)) {
            return Optional.empty();
        }
        LogicalNode input = merge.input();
        List<List<Expression>> emptySetRows = List.of();
        if (input instanceof UnionNode union
                && union.branches().size() == 2
                && union.getInputs().getFirst() instanceof ExpandNode expand
                && union.getInputs().getLast() instanceof ValuesNode values
                && union.branches().getFirst().columns().equals(expand.addedColumns())
                && union.branches().getLast().columns().equals(values.outputs())) {
            input = expand;
            emptySetRows = values.rows();
        }
        if (!(input instanceof ExpandNode expand) || !(expand.input() instanceof AggregateNode finest)) {
            return Optional.empty();
        }
        List<ColumnReference> mergeInputs =
                merge.input() instanceof UnionNode union ? union.outputs() : expand.addedColumns();
        return Optional.of(new RollupCascade(merge, mergeInputs, emptySetRows, expand, finest))
                .filter(rollup -> Columns.getIds(mergeInputs).equals(Columns.getIds(merge.getExpressions()))
                        && mergeInputs.size() == merge.getExpressions().size()
                        && merge.aggregations().stream().allMatch(rollup::mergesFinestResult));
    }

    /** Returns whether {@code aggregation} combines one column of {@code finest}, and returns a single value unchanged. */
    private boolean mergesFinestResult(Aggregation aggregation) {
        if (!SplitAggregation.isOwnSecondStep(aggregation)) {
            return false;
        }
        List<Expression> sources = listValues(aggregation.arguments().getFirst(), expand.projections());
        return sources.stream().distinct().count() == 1 && sources.getFirst() instanceof ColumnReference;
    }

    private LogicalNode splitLevels(int levelCount, ColumnAllocator allocator, Estimator estimator) {
        if (levelCount == 0 || !hasOneGroupForEachFinestRow()) {
            return merge;
        }
        List<List<Expression>> coarseSets =
                expand.projections().subList(1, expand.projections().size());
        List<ColumnReference> coarseKeys = Columns.retain(
                finest.getOutputs(),
                Columns.getIds(merge.keys().stream()
                        .flatMap(key -> listValues(key, coarseSets).stream())
                        .toList()));
        // Correlated keys make the estimate of the coarser level useless, so each level is assumed to halve the groups.
        double savedRowCount = estimator.estimateRowCount(finest) * coarseSets.size() / 2;
        if (coarseKeys.isEmpty() || coarseKeys.containsAll(finest.keys()) || savedRowCount < MIN_SAVED_ROW_COUNT) {
            return merge;
        }
        LogicalNode finestRows = Reproducibility.makeCopyable(new LogicalRelation(finest, finest.getOutputs()))
                .node();
        RollupCascade coarse = createCoarseRollup(finestRows, coarseKeys, coarseSets, allocator);
        LogicalRelation coarseGroups = LogicalNodes.copy(
                new LogicalRelation(coarse.splitLevels(levelCount - 1, allocator, estimator), merge.getOutputs()),
                allocator);
        ComputeBuilder finestGroups = new ComputeBuilder(allocator, finestRows);
        List<ColumnReference> finestColumns = finestGroups.addAll(Lists.transform(
                Columns.concat(
                        merge.keys(),
                        Lists.transform(
                                merge.aggregations(), each -> each.arguments().getFirst())),
                this::getFinestValue));
        return new UnionNode(
                List.of(coarseGroups, new LogicalRelation(finestGroups.build(), finestColumns)), merge.getOutputs());
    }

    /** Returns whether the first set has all keys of {@code finest}, and a constant key that no other row has. */
    private boolean hasOneGroupForEachFinestRow() {
        List<List<Expression>> rows = Columns.concat(expand.projections(), emptySetRows);
        return Lists.transform(merge.keys(), this::getFinestValue).containsAll(finest.keys())
                && merge.keys().stream()
                        .map(key -> listValues(key, rows))
                        .anyMatch(values -> values.getFirst().type() == SimpleType.BIGINT
                                && values.stream().allMatch(Literal.class::isInstance)
                                && values.lastIndexOf(values.getFirst()) == 0);
    }

    private RollupCascade createCoarseRollup(
            LogicalNode finestRows,
            List<ColumnReference> coarseKeys,
            List<List<Expression>> coarseSets,
            ColumnAllocator allocator) {
        List<Aggregation> aggregations = new ArrayList<>();
        List<List<Expression>> projections =
                coarseSets.stream().<List<Expression>>map(ArrayList::new).toList();
        for (Aggregation aggregation : merge.aggregations()) {
            ColumnReference argument = aggregation.arguments().getFirst();
            ColumnReference output = allocator.allocate(argument.type());
            aggregations.add(
                    new Aggregation(output, aggregation.name(), List.of((ColumnReference) getFinestValue(argument))));
            projections.forEach(projection -> projection.set(mergeInputs.indexOf(argument), output));
        }
        AggregateNode level = new AggregateNode(finestRows, coarseKeys, aggregations);
        ExpandNode coarseExpand = new ExpandNode(level, expand.addedColumns(), projections);
        LogicalNode input = merge.input() instanceof UnionNode union
                ? union.withInputs(List.of(coarseExpand, union.getInputs().getLast()))
                : coarseExpand;
        return new RollupCascade(merge.withInput(input), mergeInputs, emptySetRows, coarseExpand, level);
    }

    private Expression getFinestValue(ColumnReference mergeInput) {
        return expand.projections().getFirst().get(mergeInputs.indexOf(mergeInput));
    }

    private List<Expression> listValues(ColumnReference mergeInput, List<List<Expression>> rows) {
        return Lists.transform(rows, row -> row.get(mergeInputs.indexOf(mergeInput)));
    }
}
