package dev.bobbin.spi.scan;

import dev.bobbin.plan.expression.Expression;
import java.util.function.IntFunction;

/** Decides from the ranges of columns whether a predicate can be true for any row. It returns true if the ranges are inconclusive. */
@FunctionalInterface
public interface RangePruner {
    boolean mayMatch(IntFunction<ColumnRange> ranges);

    static RangePruner compile(Expression predicate) {
        return RangePruners.compile(predicate, true);
    }
}
