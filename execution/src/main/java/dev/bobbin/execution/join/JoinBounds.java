package dev.bobbin.execution.join;

import dev.bobbin.plan.node.JoinBound;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a join by their direction. The right operand of each is that of the build side.
 *
 * @param upper the build operand is at most the probe operand
 * @param lower the build operand is at least the probe operand
 */
public record JoinBounds(
        @Nullable JoinBound upper, @Nullable JoinBound lower) {
    static final JoinBounds NONE = new JoinBounds(null, null);

    static JoinBounds of(List<JoinBound> bounds) {
        return new JoinBounds(findBound(bounds, false), findBound(bounds, true));
    }

    private static @Nullable JoinBound findBound(List<JoinBound> bounds, boolean leftIsSmaller) {
        return bounds.stream()
                .filter(bound -> bound.leftIsSmaller() == leftIsSmaller)
                .findFirst()
                .orElse(null);
    }
}
