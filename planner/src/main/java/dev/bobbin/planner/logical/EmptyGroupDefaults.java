package dev.bobbin.planner.logical;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.List;

/** Restores an aggregate's result for no rows, such as a count of 0, where a rewrite gives null for a missing group. */
public final class EmptyGroupDefaults {
    private final ColumnAllocator allocator;
    private final List<Assignment> assignments = new ArrayList<>();

    public EmptyGroupDefaults(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns {@code aggregation} with the output that {@link #applyTo} reads, which is null for a missing group. */
    public Aggregation add(Aggregation aggregation) {
        Expression emptyResult = aggregation.computeEmptyResult();
        if (Calls.isNullLiteral(emptyResult)) {
            return aggregation;
        }
        ColumnReference output = aggregation.output();
        ColumnReference nullable = allocator.allocate(output.type());
        assignments.add(new Assignment(output, Calls.coalesce(nullable, emptyResult)));
        return aggregation.withOutput(nullable);
    }

    public LogicalNode applyTo(LogicalNode input) {
        return ComputeNode.create(input, assignments);
    }
}
