package dev.bobbin.planner.conversion;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import dev.bobbin.planner.rewrite.SetOperationPlanner;
import java.util.List;
import java.util.function.Function;

/**
 * Plans a full join as a left join and the right rows that are not among its matches. The right rows are numbered, and both
 * they and the left join are computed once, so the two parts agree whichever rows the inputs and the condition choose.
 */
record FullJoinPlanner(ColumnAllocator allocator) {
    /** {@code leftJoin} returns the left join of {@code left} with a relation that has the columns of {@code right}. */
    LogicalRelation plan(LogicalRelation left, LogicalRelation right, Function<LogicalRelation, LogicalNode> leftJoin) {
        ColumnReference number = allocator.allocate(SimpleType.BIGINT);
        LogicalRelation numbered = share(
                new WindowNode(right.node(), List.of(), List.of(), List.of(WindowInvocation.createRowNumber(number))),
                Columns.concat(right.columns(), List.of(number)));
        LogicalRelation joined = share(leftJoin.apply(numbered), Columns.concat(left.columns(), numbered.columns()));

        LogicalRelation candidates = LogicalNodes.copy(numbered, allocator);
        LogicalRelation matches = LogicalNodes.copy(joined, allocator);
        Expression isMatched = Calls.compare(
                Operators.EQUAL,
                candidates.columns().getLast(),
                matches.columns().getLast());
        ComputeBuilder unmatched = new ComputeBuilder(
                allocator, new JoinNode(JoinKind.ANTI, candidates.node(), matches.node(), List.of(isMatched)));
        List<ColumnReference> nulls = unmatched.addAll(left.columns().stream()
                .map(column -> Calls.nullOf(column.type()))
                .toList());
        LogicalRelation union = new SetOperationPlanner(allocator)
                .planUnion(
                        List.of(
                                joined,
                                new LogicalRelation(unmatched.build(), Columns.concat(nulls, candidates.columns()))),
                        true);
        return new LogicalRelation(
                union.node(), union.columns().subList(0, union.columns().size() - 1));
    }

    private static LogicalRelation share(LogicalNode node, List<ColumnReference> columns) {
        return new LogicalRelation(SharedNode.create(new LogicalRelation(node, columns)), columns);
    }
}
