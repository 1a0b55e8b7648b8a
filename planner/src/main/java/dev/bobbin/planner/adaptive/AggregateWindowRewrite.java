package dev.bobbin.planner.adaptive;

import dev.bobbin.core.type.Type;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.WindowStates;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.AggregateCall;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.planner.logical.Columns;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replaces aggregates over whole window partitions by an aggregation that is joined back. Both of these can divide a hot key. */
final class AggregateWindowRewrite {

    private AggregateWindowRewrite() {}

    static boolean supports(Window window) {
        return window.calls().stream()
                .allMatch(call -> call.getKind() == WindowCall.Kind.AGGREGATE
                        && (!call.modifiers().distinct() || window.orderKeys().isEmpty())
                        && call.frame().coversPartition(!window.orderKeys().isEmpty()));
    }

    /** Rewrites a window whose input is saved, so that reading it twice gives the same rows. */
    static PlanNode rewrite(Window window, double rowCount) {
        List<Type> types = window.input().getOutputTypes();
        List<Integer> keys = window.partitionKeys();
        Aggregate totals = new Aggregate(
                window.input(),
                Aggregate.Step.SINGLE,
                keys,
                window.calls().stream()
                        .map(call -> toAggregateCall(call, window))
                        .toList(),
                rowCount);
        List<JoinKey> joinKeys = IntStream.range(0, keys.size())
                .mapToObj(index -> new JoinKey(keys.get(index), index, true))
                .toList();
        int firstResult = types.size() + keys.size();
        List<Integer> outputColumns = IntStream.concat(
                        IntStream.range(0, types.size()),
                        IntStream.range(
                                firstResult, firstResult + window.calls().size()))
                .boxed()
                .toList();
        return new Join(JoinType.INNER, window.input(), totals, joinKeys, Expression.TRUE, outputColumns, rowCount);
    }

    private static AggregateCall toAggregateCall(WindowCall call, Window window) {
        List<Type> argumentTypes = Columns.selectByIndex(window.input().getOutputTypes(), call.getFunctionArguments());
        Stream<SortKey> callOrder = call.modifiers().orderBy().stream()
                .map(key -> new SortKey(call.arguments().get(key.column()), key.ascending(), key.nullsFirst()));
        return new AggregateCall(
                call.name(),
                call.getFunctionArguments(),
                argumentTypes,
                null,
                call.modifiers().distinct(),
                WindowStates.canMergeInAnyOrder(call)
                        ? List.of()
                        : Stream.concat(callOrder, window.orderKeys().stream()).toList(),
                FunctionRegistry.getAggregate(call.name(), argumentTypes).getIntermediateType(),
                call.resultType());
    }
}
