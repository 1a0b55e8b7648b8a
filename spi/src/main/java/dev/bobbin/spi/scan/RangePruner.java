package dev.bobbin.spi.scan;

import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ScanRequest;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Decides from the ranges of columns whether a predicate can be true for any row. It returns true if the ranges are inconclusive. */
@FunctionalInterface
public interface RangePruner {
    boolean mayMatch(IntFunction<ColumnRange> ranges);

    static RangePruner compile(Expression predicate) {
        return RangePruners.compile(predicate, true);
    }

    /** Returns the column that {@code operand} is, apart from casts that keep the representation of every value, or -1. */
    static int findSourceColumn(Expression operand) {
        return RangePruners.findSourceColumn(operand);
    }

    /** Returns whether a split may have a row that {@code request} needs. {@code ranges} describes the split without opening its file. */
    static boolean mayMatchSplit(ScanRequest request, Function<Column, ColumnRange> ranges) {
        return compile(request.pruningPredicate())
                .mayMatch(index -> ranges.apply(request.columns().get(index)));
    }
}
