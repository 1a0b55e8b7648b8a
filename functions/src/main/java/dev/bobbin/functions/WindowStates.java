package dev.bobbin.functions;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import java.util.List;
import java.util.Set;

/** Tells which window aggregates can be computed from the states of the ranges of a partition. */
public final class WindowStates {
    /** The order of the rows only decides among ties. */
    private static final Set<String> CHOOSING_AGGREGATES = Set.of("min_by", "max_by", "any_value", "arbitrary");

    /** The order of the rows only changes the approximation. */
    private static final Set<String> SKETCH_AGGREGATES = Set.of(
            "approx_percentile",
            "approx_most_frequent",
            "approx_set",
            "numeric_histogram",
            "qdigest_agg",
            "tdigest_agg",
            "merge");

    private WindowStates() {}

    /** Returns whether {@code call} has a small state, and every order of its rows gives a valid result. */
    public static boolean canMergeInAnyOrder(WindowCall call) {
        return call.modifiers().isMergeable()
                && (FunctionRegistry.hasProperty(call.name(), FunctionProperty.IGNORES_ORDER)
                        || SKETCH_AGGREGATES.contains(call.name())
                        || (CHOOSING_AGGREGATES.contains(call.name())
                                && call.arguments().size() <= 2));
    }

    /** Returns whether each range has a state for {@code call}. A bounded frame may be narrow, so it gets only the smallest states. */
    public static boolean isSummarized(WindowCall call) {
        return call.isUnboundedAggregate()
                || (call.getKind() == WindowCall.Kind.AGGREGATE
                        && canMergeInAnyOrder(call)
                        && !SKETCH_AGGREGATES.contains(call.name())
                        && !(call.resultType() instanceof ArrayType));
    }

    public static List<WindowCall> listSummarizedCalls(Window window) {
        return window.calls().stream().filter(WindowStates::isSummarized).toList();
    }
}
