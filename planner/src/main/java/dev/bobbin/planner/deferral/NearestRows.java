package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * An as-of join: a {@link PrefixJoin} below a {@code row_number} that keeps only the {@code count} nearest matches of the left rows. The
 * join then returns no other pairs.
 *
 * @param tieKeys the order of the right rows with equal operands
 */
record NearestRows(PrefixJoin prefix, int count, List<OrderKey> tieKeys) {
    /** Each row that is kept takes one window call for each column. */
    private static final int MAX_COUNT = 100;

    /** Returns the join below {@code filter}, and its form. */
    static Optional<Map.Entry<JoinNode, NearestRows>> find(
            FilterNode filter, BiPredicate<PrefixJoin, Integer> isCheaper) {
        if (!(filter.input() instanceof WindowNode window)) {
            return Optional.empty();
        }
        Long count = window.findRankLimit(filter.conjuncts());
        if (count == null
                || count > MAX_COUNT
                || !window.functions().getFirst().name().equals(WindowInvocation.ROW_NUMBER)
                || window.orderKeys().isEmpty()) {
            return Optional.empty();
        }
        LogicalNode input = window.input();
        while (input instanceof ComputeNode compute) {
            input = compute.input();
        }
        LogicalNode join = input;
        List<OrderKey> tieKeys =
                window.orderKeys().subList(1, window.orderKeys().size());
        return PrefixJoin.streamForms(join)
                .filter(prefix -> prefix.start() == null
                        && isNearestFirst(window, prefix)
                        && Columns.containsAll(
                                prefix.join().left().getOutputIds(), Columns.getIds(window.partitionKeys()))
                        && Columns.containsAll(
                                prefix.join().right().getOutputIds(), Columns.getIds(OrderKey.getColumns(tieKeys))))
                .filter(prefix -> isCheaper.test(
                        prefix,
                        count.intValue() * prefix.join().right().getOutputs().size()))
                .findFirst()
                .map(prefix -> Map.entry((JoinNode) join, new NearestRows(prefix, count.intValue(), tieKeys)));
    }

    private static boolean isNearestFirst(WindowNode window, PrefixJoin prefix) {
        OrderKey key = window.orderKeys().getFirst();
        LogicalNode right = prefix.join().right();
        Expression keyValue = inlineDefinitions(inlineDefinitions(key.column(), window.input()), right);
        return key.ascending() != prefix.bound().rightIsSmaller()
                && CallProperties.isDeterministic(keyValue)
                && removeWidening(keyValue)
                        .equals(removeWidening(inlineDefinitions(prefix.bound().right(), right)));
    }

    /** Returns {@code expression} over the input of the computations and filters at the top of {@code node}. */
    private static Expression inlineDefinitions(Expression expression, LogicalNode node) {
        return switch (node) {
            case ComputeNode compute ->
                inlineDefinitions(Expressions.replaceColumns(expression, compute::getDefinition), compute.input());
            case FilterNode filter -> inlineDefinitions(expression, filter.input());
            default -> Speculation.removeMarks(expression);
        };
    }

    /** Such a cast keeps the order and the ties of its argument. */
    private static Expression removeWidening(Expression expression) {
        if (!Calls.isCall(expression, Operators.CAST)) {
            return expression;
        }
        Expression argument = Expressions.getChildren(expression).getFirst();
        boolean widensTime = expression.type() instanceof TimestampType target
                && (argument.type() instanceof TimestampType source
                        ? source.withZone() == target.withZone() && source.precision() <= target.precision()
                        : argument.type() == SimpleType.DATE && !target.withZone());
        return widensTime || Types.isExactWidening(argument.type(), expression.type())
                ? removeWidening(argument)
                : expression;
    }

    PendingRows joinInputs(PendingRows left, PendingRows right, ColumnAllocator allocator) {
        List<ColumnReference> columns = prefix.join().right().getOutputs();
        ColumnReference marker = allocator.allocate(SimpleType.BOOLEAN);
        // A row that wraps a value is null only in the left rows, which the search skips.
        List<Assignment> values = columns.stream()
                .map(column -> new Call(Operators.ROW, List.of(column), RowType.of(List.of(column.type()))))
                .map(row -> new Assignment(allocator.allocate(row.type()), row))
                .collect(Collectors.toList());
        List<ColumnReference> searched = Columns.concat(Lists.transform(values, Assignment::output), List.of(marker));
        List<OrderKey> order = new ArrayList<>();
        for (OrderKey key : tieKeys) {
            values.add(new Assignment(allocator.allocate(key.column().type()), key.column()));
            order.add(new OrderKey(values.getLast().output(), key.ascending(), key.nullsFirst()));
        }
        List<Assignment> offsets = new ArrayList<>();
        List<WindowInvocation> calls = new ArrayList<>();
        List<List<Expression>> candidates = new ArrayList<>();
        for (int offset = 1; offset <= count; offset++) {
            offsets.add(new Assignment(allocator.allocate(SimpleType.BIGINT), Calls.bigint(offset)));
            List<ColumnReference> found = allocator.allocateLike(searched);
            for (int index = 0; index < searched.size(); index++) {
                calls.add(PrefixJoin.createCall(
                        found.get(index),
                        "lead",
                        List.of(searched.get(index), offsets.getLast().output()),
                        WindowModifiers.ofNullTreatment(true),
                        true));
            }
            candidates.add(Columns.concat(
                    found.subList(0, columns.size()), List.of(offset == 1 ? Expression.TRUE : found.getLast())));
        }
        Expression isMatched = Calls.not(Calls.isNull(calls.get(columns.size()).output()));
        PendingRows rows = prefix.searchMatches(
                left,
                right.withNode(ComputeNode.create(right.node(), values)),
                new PrefixJoin.Search(marker, true, order, offsets, calls, isMatched),
                Columns.getIds(columns),
                allocator);
        List<ColumnReference> expanded = allocator.allocateLike(searched);
        LogicalNode pairs = count == 1
                ? rows.node()
                : new FilterNode(new ExpandNode(rows.node(), expanded, candidates), List.of(expanded.getLast()));
        List<? extends Expression> wrapped = count == 1 ? candidates.getFirst() : expanded;
        return rows.withNode(ComputeNode.create(
                pairs,
                Streams.zip(
                                columns.stream(),
                                wrapped.stream(),
                                (column, row) -> new Assignment(column, Calls.getField(row, 0)))
                        .toList()));
    }
}
