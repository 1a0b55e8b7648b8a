package dev.bobbin.planner.deferral;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SingleInputNode;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.WindowNode;
import dev.bobbin.planner.rewrite.ColumnPruner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Replaces each {@link MaterializeNode} by anti joins without a condition. The right input of each is a copy of the node's input that
 * computes only the rows with one of its errors. It either fails or is empty, and the join returns no row before it has ended. So nothing
 * is saved, and a limit still stops the left input early.
 */
record ErrorSearches(ColumnAllocator allocator) {
    /** A node stays if a copy of its input could have other rows. */
    LogicalNode replaceMaterializations(LogicalNode node) {
        if (!(node instanceof MaterializeNode saved)) {
            return node.rewriteInputs(this::replaceMaterializations);
        }
        LogicalNode original = removeMaterializations(saved.input());
        List<LogicalRelation> searches = saved.errors().stream()
                .flatMap(error -> selectErrorRows(original, error).map(rows -> keepErrorRows(rows, error)).stream())
                .map(rows -> ColumnPruner.prune(new LogicalRelation(rows, List.of())))
                .toList();
        LogicalNode result = replaceMaterializations(saved.input());
        if (!searches.stream().allMatch(search -> Reproducibility.canCopy(search.node()))) {
            return saved.withInput(result);
        }
        for (LogicalRelation search : searches) {
            result = new JoinNode(
                    JoinKind.ANTI, result, LogicalNodes.copy(search, allocator).node(), List.of());
        }
        return result;
    }

    /** For a copy that only finds errors, while the original still raises those of its own inputs. */
    static LogicalNode removeMaterializations(LogicalNode root) {
        return LogicalNodes.rewriteBottomUp(root, node -> node instanceof MaterializeNode saved ? saved.input() : node);
    }

    /** Returns {@code node} with only the input rows from which {@code error} comes, or nothing if that is always null. */
    private static Optional<LogicalNode> selectErrorRows(LogicalNode node, ColumnReference error) {
        return switch (node) {
            case UnionNode union -> {
                int index = union.outputs().indexOf(error);
                List<LogicalRelation> branches = new ArrayList<>();
                for (LogicalRelation branch : union.branches()) {
                    selectErrorRows(branch.node(), branch.columns().get(index))
                            .map(branch::withNode)
                            .ifPresent(branches::add);
                }
                yield branches.isEmpty() ? Optional.empty() : Optional.of(new UnionNode(branches, union.outputs()));
            }
            case JoinNode join
            when join.left().getOutputIds().get(error.index()) ->
                selectErrorRows(join.left(), error)
                        .map(left -> new JoinNode(
                                join.kind() == JoinKind.FULL ? JoinKind.LEFT : join.kind(),
                                left,
                                join.right(),
                                join.conjuncts(),
                                join.mark()));
            case JoinNode join ->
                selectErrorRows(join.right(), error)
                        .map(right -> join.kind() == JoinKind.FULL
                                ? new JoinNode(JoinKind.LEFT, right, join.left(), join.conjuncts())
                                : new JoinNode(JoinKind.INNER, join.left(), right, join.conjuncts()));
            case SingleInputNode single -> {
                Expression source = findSource(single, error);
                if (source instanceof ColumnReference column
                        && single.input().getOutputIds().get(column.index())) {
                    yield selectErrorRows(single.input(), column).map(single::withInput);
                }
                yield Calls.isNullLiteral(source) ? Optional.empty() : Optional.of(keepErrorRows(node, error));
            }
            default -> Optional.of(keepErrorRows(node, error));
        };
    }

    /** An aggregation or a window has the least error of a column of its input. */
    private static Expression findSource(SingleInputNode node, ColumnReference error) {
        return switch (node) {
            case ComputeNode compute -> compute.getDefinition(error);
            case AggregateNode aggregate ->
                aggregate.aggregations().stream()
                        .filter(call -> call.output().equals(error))
                        .map(call -> call.arguments().getFirst())
                        .findFirst()
                        .orElse(error);
            case WindowNode window ->
                window.functions().stream()
                        .filter(call -> call.output().equals(error))
                        .map(call -> call.arguments().getFirst())
                        .findFirst()
                        .orElse(error);
            default -> error;
        };
    }

    private static LogicalNode keepErrorRows(LogicalNode rows, ColumnReference error) {
        return new FilterNode(rows, List.of(ErrorColumn.testColumn(error)));
    }
}
