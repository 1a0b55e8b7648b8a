package dev.bobbin.planner.rewrite;

import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.signature.FunctionKind;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Orders stacked windows so that they share exchanges. A window needs none if it follows one that is partitioned by the same
 * keys or by some of them, and no sort if that one also has its order.
 */
public final class WindowReorderer {
    /** Ordering takes cubic time, so the windows below this many stay where they are. */
    private static final int MAX_STACK_SIZE = 16;

    private WindowReorderer() {}

    public static LogicalNode rewrite(LogicalNode node) {
        List<WindowNode> pending = new ArrayList<>();
        LogicalNode input = node;
        while (pending.size() < MAX_STACK_SIZE && input instanceof WindowNode window) {
            pending.addFirst(window);
            input = window.input();
        }
        LogicalNode result = input.rewriteInputs(WindowReorderer::rewrite);
        List<ColumnReference> partitionKeys = List.of();
        while (!pending.isEmpty()) {
            WindowNode next = chooseNext(pending, result, partitionKeys);
            if (!reusesPartitioning(next, partitionKeys)) {
                partitionKeys = next.partitionKeys();
            }
            pending.removeIf(window -> window.functions().equals(next.functions()));
            result = stackWindow(next, result);
        }
        return result;
    }

    /** Aggregates over whole partitions join a window with the same partitions, so that a hot one is divided only once. */
    private static WindowNode stackWindow(WindowNode window, LogicalNode input) {
        if (input instanceof WindowNode lower
                && window.orderKeys().isEmpty()
                && reusesOrder(window, lower)
                && window.functions().stream().allMatch(WindowReorderer::isUnorderedTotal)
                && Columns.containsAll(lower.input().getOutputIds(), Columns.getIds(window.getExpressions()))) {
            List<WindowInvocation> functions = new ArrayList<>(lower.functions());
            window.functions()
                    .forEach(call -> functions.add(new WindowInvocation(
                            call.output(),
                            call.name(),
                            call.arguments(),
                            WindowInvocation.WHOLE_PARTITION,
                            List.of(),
                            call.modifiers())));
            return new WindowNode(lower.input(), lower.partitionKeys(), lower.orderKeys(), functions);
        }
        return window.withInput(input);
    }

    /** {@code call} belongs to a window without order keys. */
    private static boolean isUnorderedTotal(WindowInvocation call) {
        return FunctionRegistry.getKind(call.name()).orElseThrow() == FunctionKind.AGGREGATE
                && FunctionRegistry.hasProperty(call.name(), FunctionProperty.IGNORES_ORDER)
                && call.modifiers().isMergeable()
                && call.frame().coversPartition(false);
    }

    private static WindowNode chooseNext(
            List<WindowNode> pending, LogicalNode input, List<ColumnReference> partitionKeys) {
        BitSet availableIds = input.getOutputIds();
        return pending.stream()
                .filter(window -> Columns.containsAll(availableIds, Columns.getIds(window.getExpressions())))
                .min(Comparator.comparing((WindowNode window) -> !reusesPartitioning(window, partitionKeys))
                        .thenComparing(window -> pending.stream()
                                .anyMatch(other -> other.partitionKeys().size()
                                                < window.partitionKeys().size()
                                        && reusesPartitioning(window, other.partitionKeys())))
                        .thenComparing(window -> !(input instanceof WindowNode lower && reusesOrder(window, lower)))
                        .thenComparing(window -> pending.stream()
                                .anyMatch(other -> reusesOrder(window, other) && !reusesOrder(other, window))))
                .orElseThrow();
    }

    private static boolean reusesPartitioning(WindowNode window, List<ColumnReference> partitionKeys) {
        return !partitionKeys.isEmpty() && window.partitionKeys().containsAll(partitionKeys);
    }

    private static boolean reusesOrder(WindowNode window, WindowNode lower) {
        return Columns.getIds(window.partitionKeys()).equals(Columns.getIds(lower.partitionKeys()))
                && Collections.indexOfSubList(lower.orderKeys(), window.orderKeys()) == 0;
    }
}
