package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.Column;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SingleInputNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Rewrites the join of a table with its own aggregate, on the grouping keys, as a window. The table then passes through one
 * exchange instead of two. Comparisons with a group's average and lookups of a group's latest row have this form.
 */
public final class SelfJoinRewriter {
    /** The window sees the rows of the aggregate's scan, so the joined scan must not be much more selective. */
    private static final double MIN_JOINED_ROW_FRACTION = 0.3;

    /** A scan, its filter, and the columns that are computed after the filter. */
    private record ScanChain(ScanNode scan, List<Expression> conjuncts, List<Assignment> assignments) {
        static Optional<ScanChain> find(LogicalNode node) {
            return switch (node) {
                case ScanNode scan -> Optional.of(new ScanChain(scan, List.of(), List.of()));
                case FilterNode(ScanNode scan, List<Expression> conjuncts) ->
                    Optional.of(new ScanChain(scan, conjuncts, List.of()));
                case ComputeNode compute
                when !(compute.input() instanceof ComputeNode) ->
                    find(compute.input())
                            .map(chain -> new ScanChain(chain.scan, chain.conjuncts, compute.assignments()));
                default -> Optional.empty();
            };
        }
    }

    private SelfJoinRewriter() {}

    public static LogicalNode rewrite(LogicalNode root, Estimator estimator) {
        return LogicalNodes.rewriteBottomUp(
                root,
                node -> node instanceof JoinNode join && join.kind() == JoinKind.INNER
                        ? rewriteJoin(join, estimator)
                                .or(() -> rewriteJoin(join.withSides(join.right(), join.left()), estimator))
                                .orElse(join)
                        : node);
    }

    private static Optional<LogicalNode> rewriteJoin(JoinNode join, Estimator estimator) {
        List<SingleInputNode> aboveGroups = new ArrayList<>();
        LogicalNode right = join.right();
        while (right instanceof FilterNode || right instanceof ComputeNode) {
            aboveGroups.addFirst((SingleInputNode) right);
            right = right.getInputs().getFirst();
        }
        ScanChain joined = ScanChain.find(join.left()).orElse(null);
        if (joined == null || !(right instanceof AggregateNode groups) || !canBeWindow(groups)) {
            return Optional.empty();
        }
        ScanChain grouped = ScanChain.find(groups.input()).orElse(null);
        if (grouped == null
                || !grouped.scan()
                        .table()
                        .getHandle()
                        .equals(joined.scan().table().getHandle())
                || !LogicalNodes.isDeterministic(join)
                || !joinsEachRowWithItsGroup(join, joined, groups, grouped)
                || !isCheaperAsWindow(join, groups, estimator)) {
            return Optional.empty();
        }
        LogicalNode result = buildWindow(joined, groups, grouped);
        for (SingleInputNode node : aboveGroups) {
            result = node.withInput(result);
        }
        return Optional.of(FilterNode.create(result, join.conjuncts()));
    }

    private static boolean canBeWindow(AggregateNode groups) {
        return !groups.keys().isEmpty()
                && !groups.aggregations().isEmpty()
                && groups.keys().stream().allMatch(key -> ExpressionProperties.hasExactEquality(key.type()))
                && groups.aggregations().stream()
                        .allMatch(call -> !call.distinct()
                                && call.filter() == null
                                && call.orderBy().isEmpty()
                                && FunctionRegistry.hasProperty(call.name(), FunctionProperty.IGNORES_ORDER));
    }

    /** Returns whether each grouping key is joined with its own table column, and every joined row is also aggregated. */
    private static boolean joinsEachRowWithItsGroup(
            JoinNode join, ScanChain joined, AggregateNode groups, ScanChain grouped) {
        UnaryOperator<ColumnReference> toJoined = column -> findEquivalentColumn(column, grouped.scan(), joined.scan());
        List<Equality> keys = join.getEqualities();
        return groups.keys().stream()
                        .allMatch(key -> keys.stream()
                                .anyMatch(equality -> equality.right().equals(key)
                                        && equality.left().equals(toJoined.apply(key))))
                && Lists.transform(joined.conjuncts(), Speculation::removeMarks)
                        .containsAll(Lists.transform(
                                Columns.replaceAll(grouped.conjuncts(), toJoined), Speculation::removeMarks));
    }

    /** If a partial step shrinks the aggregate's exchange, the join saves the window's sort at little cost. */
    private static boolean isCheaperAsWindow(JoinNode join, AggregateNode groups, Estimator estimator) {
        return estimator.estimateRowCount(join.left())
                        >= MIN_JOINED_ROW_FRACTION * estimator.estimateRowCount(groups.input())
                && estimator.estimate(groups.input()).hasScatteredGroups(groups.keys());
    }

    /** Returns the rows of {@code joined} with the outputs of {@code groups}. */
    private static LogicalNode buildWindow(ScanChain joined, AggregateNode groups, ScanChain grouped) {
        List<Column> columns = new ArrayList<>(grouped.scan().columns());
        List<ColumnReference> outputs = new ArrayList<>(grouped.scan().outputs());
        List<Assignment> aliases = new ArrayList<>();
        for (ColumnReference output : joined.scan().outputs()) {
            ColumnReference equivalent = findEquivalentColumn(output, joined.scan(), grouped.scan());
            if (equivalent.equals(output)) {
                columns.add(joined.scan().getColumn(output));
                outputs.add(output);
            } else {
                aliases.add(new Assignment(output, equivalent));
            }
        }
        LogicalNode rows =
                FilterNode.create(new ScanNode(grouped.scan().table(), columns, outputs), grouped.conjuncts());
        WindowNode window = new WindowNode(
                ComputeNode.create(rows, grouped.assignments()),
                groups.keys(),
                List.of(),
                groups.aggregations().stream()
                        .map(WindowInvocation::createOverPartition)
                        .toList());
        return ComputeNode.create(
                FilterNode.create(ComputeNode.create(window, aliases), joined.conjuncts()), joined.assignments());
    }

    /** Returns the output of {@code other} for the table column that {@code scan} reads as {@code column}, or else {@code column}. */
    private static ColumnReference findEquivalentColumn(ColumnReference column, ScanNode scan, ScanNode other) {
        int index = scan.outputs().contains(column) ? other.columns().indexOf(scan.getColumn(column)) : -1;
        return index < 0 ? column : other.outputs().get(index);
    }
}
