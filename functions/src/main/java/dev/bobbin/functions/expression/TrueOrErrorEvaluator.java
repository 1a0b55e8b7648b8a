package dev.bobbin.functions.expression;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Errors;
import dev.bobbin.functions.kernel.Gatherer;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;

/** Evaluates a predicate as true in the rows in which it fails. A kernel reports those rows if it can, which saves the search for them. */
final class TrueOrErrorEvaluator implements CompiledExpression {
    private static final FlatVector TRUE = Vector.of(SimpleType.BOOLEAN, List.of(Value.of(true)));

    private final CompiledExpression predicate;
    private final IntArrayList failedRows = new IntArrayList();
    private final Gatherer gatherer = new Gatherer();

    private TrueOrErrorEvaluator(CompiledExpression predicate) {
        this.predicate = predicate;
        if (predicate instanceof CallEvaluator call) {
            call.reportFailedRows(failedRows::add);
        }
    }

    static CompiledExpression create(Expression predicate, EvaluatorFactory factory) {
        SubsetEvaluator rows = new SubsetEvaluator(
                Expressions.getReferencedColumns(predicate), new TrueOrErrorEvaluator(factory.create(predicate)));
        return new TryEvaluator(
                SimpleType.BOOLEAN, rows, true, Errors::isUserError, (_, results) -> results.appendAll(TRUE));
    }

    @Override
    public Vector evaluate(Batch input) {
        failedRows.clear();
        Vector result = predicate.evaluate(input);
        if (failedRows.isEmpty()) {
            return result;
        }
        BooleanVector flat = (BooleanVector) gatherer.flatten(result);
        boolean[] values = flat.values().clone();
        boolean[] nulls = Objects.requireNonNull(flat.nulls()).clone();
        for (int i = 0; i < failedRows.size(); i++) {
            values[failedRows.getInt(i)] = true;
            nulls[failedRows.getInt(i)] = false;
        }
        return new BooleanVector(flat.size(), values, nulls);
    }
}
