package dev.bobbin.functions.expression;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import java.util.List;
import java.util.stream.IntStream;

/** Evaluates an argument only for the rows whose result the earlier arguments have not decided. */
final class MaskedEvaluator {
    private final SubsetEvaluator evaluator;
    private final BranchMerger merger;
    private final FlatVector nullValue;

    MaskedEvaluator(Expression expression, CompiledExpression compiled) {
        evaluator = new SubsetEvaluator(Expressions.getReferencedColumns(expression), compiled);
        merger = new BranchMerger(expression.type());
        nullValue = Vector.of(expression.type(), List.of(Value.NULL));
    }

    /** Returns null for each row that {@code nulls} marks. */
    Vector evaluate(Batch input, boolean[] nulls) {
        int size = input.rowCount();
        int[] rows = IntStream.range(0, size).filter(row -> !nulls[row]).toArray();
        merger.start(size);
        merger.set(RowLists.getIdentity(size), new ConstantVector(size, nullValue));
        if (rows.length > 0) {
            merger.set(rows, evaluator.evaluate(input, rows, rows.length));
        }
        return merger.build();
    }
}
