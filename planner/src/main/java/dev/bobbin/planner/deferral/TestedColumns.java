package dev.bobbin.planner.deferral;

import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.RandomCalls;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnionNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that decide whether an operator above a node drops a row before its error is raised. Rows with an error that agree in
 * them are dropped together, so one of them represents all.
 *
 * @param blockIds the subset of {@code ids} for the errors that are not speculative, which are raised within their query block
 * @param hasRandomTest whether a random call decides too, so that no rows are dropped together
 */
record TestedColumns(BitSet ids, BitSet blockIds, boolean hasRandomTest) {
    static final TestedColumns NONE = new TestedColumns(new BitSet(), new BitSet(), false);

    BitSet getIds(Speculation speculation) {
        return speculation == Speculation.NONE ? blockIds : ids;
    }

    /** Returns the tested columns of a node that raises the errors outside {@code scope}. */
    TestedColumns restrictToScope(DeferralScope scope) {
        return switch (scope) {
            case NONE -> NONE;
            case SPECULATIVE -> new TestedColumns(ids, new BitSet(), hasRandomTest);
            case ALL -> this;
        };
    }

    /** Returns the tested columns of the inputs of {@code node}, given that these are those of its output. */
    TestedColumns enterNode(LogicalNode node) {
        List<? extends Expression> tested = listTestedExpressions(node, ids);
        return new TestedColumns(
                Columns.union(ids, Columns.getIds(tested)),
                Columns.union(blockIds, Columns.getIds(listTestedExpressions(node, blockIds))),
                hasRandomTest || tested.stream().anyMatch(RandomCalls::containsRandomCall));
    }

    private static List<? extends Expression> listTestedExpressions(LogicalNode node, BitSet ids) {
        return switch (node) {
            case ComputeNode compute ->
                compute.assignments().stream()
                        .filter(assignment -> ids.get(assignment.output().index()))
                        .map(Assignment::expression)
                        .toList();
            // The results of a group with an error are undefined. A further argument may be a parameter that
            // must not be null.
            case AggregateNode aggregate ->
                Columns.concat(
                        aggregate.keys(),
                        aggregate.aggregations().stream()
                                .filter(call -> call.arguments().size() > 1)
                                .flatMap(call -> call.arguments().stream())
                                .toList());
            case UnionNode union ->
                Columns.retain(union.outputs(), ids).stream()
                        .map(union.outputs()::indexOf)
                        .flatMap(index -> union.branches().stream()
                                .map(branch -> branch.columns().get(index)))
                        .toList();
            default -> node.getExpressions();
        };
    }

    TestedColumns addColumnsOf(List<? extends Expression> expressions) {
        BitSet addedIds = Columns.getIds(expressions);
        return new TestedColumns(
                Columns.union(ids, addedIds),
                Columns.union(blockIds, addedIds),
                hasRandomTest || expressions.stream().anyMatch(RandomCalls::containsRandomCall));
    }

    /** Returns one row for each combination of tested values and present errors. It may lack the other columns of {@code rows}. */
    LogicalNode selectRepresentatives(PendingRows rows, ColumnAllocator allocator) {
        List<ColumnReference> keys = new ArrayList<>(Columns.retain(rows.node().getOutputs(), ids));
        rows.errors().forEach(error -> keys.remove(error.column()));
        if (hasRandomTest || !keys.stream().map(Expression::type).allMatch(ExpressionProperties::hasExactEquality)) {
            return rows.node();
        }
        Map<ColumnReference, ColumnReference> renamedErrors = new LinkedHashMap<>();
        rows.errors().forEach(error -> renamedErrors.put(error.column(), allocator.allocate(VarcharType.VARCHAR)));
        ComputeBuilder input = new ComputeBuilder(allocator, LogicalNodes.renameAll(rows.node(), renamedErrors));
        List<Aggregation> calls = new ArrayList<>();
        renamedErrors.forEach((output, error) -> {
            keys.add(input.add(Calls.isNull(error)));
            calls.add(new Aggregation(output, AggregateNames.MIN, List.of(error)));
        });
        if (keys.isEmpty()) {
            keys.add(input.add(Expression.TRUE));
        }
        return new AggregateNode(input.build(), keys, calls);
    }
}
