package dev.bobbin.planner.deferral;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import dev.bobbin.planner.rewrite.SetOperationPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Unites the inputs of a {@link PrefixJoin} below a window that is partitioned by the join's keys. */
final class WindowInputs {
    private final ColumnAllocator allocator;
    private final List<Assignment> leftValues = new ArrayList<>();
    private final List<Assignment> rightValues = new ArrayList<>();
    private final List<Expression> rightConjuncts = new ArrayList<>();
    private final List<ColumnReference> partitionKeys = new ArrayList<>();
    private final List<OrderKey> orderKeys = new ArrayList<>();

    WindowInputs(List<Equality> keys, ColumnAllocator allocator) {
        this.allocator = allocator;
        for (Equality key : keys) {
            partitionKeys.add(addColumn(key.left(), key.right()));
            if (!key.nullsEqual()) {
                requireOnRight(Calls.equalsItself(key.right()));
            }
        }
    }

    /**
     * Returns a column of both inputs. A column of the left input keeps its ID, so that its rows hold it once. The types of {@code left} and
     * {@code right} differ at most in a text length.
     */
    ColumnReference addColumn(Expression left, Expression right) {
        Type type = TypeCoercion.getCommonSuperType(left.type(), right.type()).orElseThrow();
        ColumnReference column;
        if (left instanceof ColumnReference reused
                && reused.type().equals(type)
                && rightValues.stream().noneMatch(each -> each.output().equals(reused))) {
            column = reused;
        } else {
            column = allocator.allocate(type);
            leftValues.add(new Assignment(column, Calls.cast(left, type)));
        }
        rightValues.add(new Assignment(column, Calls.cast(right, type)));
        return column;
    }

    void requireOnRight(Expression conjunct) {
        rightConjuncts.add(conjunct);
    }

    void addOrderKey(OrderKey key) {
        orderKeys.add(key);
    }

    /** Of the columns of {@code right}, the result has only those that the window reads. */
    WindowNode buildWindow(
            LogicalNode left, LogicalNode right, PrefixJoin.Search search, List<WindowInvocation> calls) {
        LogicalNode leftBranch = ComputeNode.create(left, leftValues);
        LogicalNode rightBranch = new ComputeNode(
                FilterNode.create(right, rightConjuncts),
                Columns.concat(rightValues, List.of(new Assignment(search.marker(), Expression.TRUE))));
        WindowNode window = new WindowNode(leftBranch, partitionKeys, orderKeys, calls);
        BitSet readIds = Columns.subtract(Columns.getIds(window.getExpressions()), leftBranch.getOutputIds());
        readIds.set(search.marker().index());
        LogicalNode union = new SetOperationPlanner(allocator)
                .uniteCopies(
                        List.of(leftBranch, rightBranch),
                        Columns.concat(leftBranch.getOutputs(), Columns.retain(rightBranch.getOutputs(), readIds)));
        LogicalNode input = ComputeNode.create(union, search.constants());
        List<WindowInvocation> plainCalls = new ArrayList<>();
        for (WindowInvocation call : calls) {
            if (call.modifiers().distinct()) {
                LogicalRelation marked =
                        markFirstOccurrences(input, call.arguments().getFirst());
                input = marked.node();
                plainCalls.add(PrefixJoin.createCall(
                        call.output(), AggregateNames.COUNT, marked.columns(), WindowModifiers.NONE, false));
            } else {
                plainCalls.add(call);
            }
        }
        return new WindowNode(input, partitionKeys, orderKeys, plainCalls);
    }

    /**
     * Adds a column that is null except in the first row of each non-null {@code value}. Its running count replaces {@code count(DISTINCT
     * value)}, whose state would have to fit in the memory of one morsel.
     */
    private LogicalRelation markFirstOccurrences(LogicalNode input, ColumnReference value) {
        ColumnReference number = allocator.allocate(SimpleType.BIGINT);
        ComputeBuilder numbered = new ComputeBuilder(
                allocator,
                new WindowNode(
                        input,
                        Columns.concat(partitionKeys, List.of(value)),
                        orderKeys,
                        List.of(WindowInvocation.createRowNumber(number))));
        Expression isFirst =
                Calls.and(Calls.compare(Operators.EQUAL, number, Calls.bigint(1)), Calls.not(Calls.isNull(value)));
        ColumnReference mark = numbered.add(Calls.choose(isFirst, Expression.TRUE, Calls.nullOf(SimpleType.BOOLEAN)));
        return new LogicalRelation(numbered.build(), List.of(mark));
    }
}
