package dev.bobbin.planner.rewrite;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Expresses set operations by UNION ALL, grouping, and semi and anti joins under which nulls are equal. */
public final class SetOperationPlanner {
    private final ColumnAllocator allocator;

    public SetOperationPlanner(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    public LogicalRelation planUnion(List<LogicalRelation> inputs, boolean all) {
        List<LogicalRelation> branches = new ArrayList<>();
        inputs.forEach(input -> addBranches(input, all, branches));
        List<ColumnReference> outputs = allocator.allocateLike(inputs.getFirst().columns());
        LogicalRelation union = branches.size() == 1
                ? branches.getFirst()
                : new LogicalRelation(new UnionNode(branches, outputs), outputs);
        return all ? union : removeDuplicates(union);
    }

    /** Returns the UNION ALL of {@code branches}, which may share subtrees. An output that a branch lacks is null in its rows. */
    public LogicalNode uniteCopies(List<LogicalNode> branches, List<ColumnReference> outputs) {
        List<LogicalRelation> copies = new ArrayList<>();
        for (LogicalNode branch : branches) {
            BitSet ids = branch.getOutputIds();
            ComputeBuilder padded = new ComputeBuilder(allocator, branch);
            List<ColumnReference> columns = Columns.rename(
                    outputs, output -> ids.get(output.index()) ? output : padded.add(Calls.nullOf(output.type())));
            copies.add(LogicalNodes.copy(ColumnPruner.prune(new LogicalRelation(padded.build(), columns)), allocator));
        }
        return new UnionNode(copies, outputs);
    }

    public LogicalRelation planIntersect(List<LogicalRelation> inputs, boolean all) {
        return inputs.stream()
                .reduce((left, right) -> matchRows(JoinKind.SEMI, left, right, all))
                .orElseThrow();
    }

    public LogicalRelation planExcept(LogicalRelation left, LogicalRelation right, boolean all) {
        return matchRows(JoinKind.ANTI, left, right, all);
    }

    private static void addBranches(LogicalRelation input, boolean all, List<LogicalRelation> branches) {
        if (input.node() instanceof UnionNode union && union.outputs().equals(input.columns())) {
            branches.addAll(union.branches());
        } else if (!all
                && input.node() instanceof AggregateNode aggregate
                && aggregate.keys().equals(input.columns())) {
            addBranches(input.withNode(aggregate.input()), false, branches);
        } else {
            branches.add(input);
        }
    }

    /** With ALL, the copies of a row are numbered, and the n-th copy on the left matches the n-th on the right. */
    private LogicalRelation matchRows(JoinKind kind, LogicalRelation left, LogicalRelation right, boolean all) {
        LogicalRelation first = all ? numberDuplicateRows(left) : removeDuplicates(left);
        LogicalRelation second = all ? numberDuplicateRows(right) : removeDuplicates(right);
        List<Expression> conjuncts = Streams.zip(
                        first.columns().stream(),
                        second.columns().stream(),
                        (leftColumn, rightColumn) -> Calls.compare(Operators.NOT_DISTINCT, leftColumn, rightColumn))
                .toList();
        return left.withNode(new JoinNode(kind, first.node(), second.node(), conjuncts));
    }

    private LogicalRelation numberDuplicateRows(LogicalRelation input) {
        ColumnReference number = allocator.allocate(SimpleType.BIGINT);
        return new LogicalRelation(
                new WindowNode(
                        input.node(), input.columns(), List.of(), List.of(WindowInvocation.createRowNumber(number))),
                Columns.concat(input.columns(), List.of(number)));
    }

    private static LogicalRelation removeDuplicates(LogicalRelation input) {
        return input.withNode(new AggregateNode(input.node(), input.columns(), List.of()));
    }
}
