package dev.bobbin.planner.expression;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Literal;
import java.util.BitSet;
import java.util.Optional;

/** Evaluates expressions during planning, with the code that workers run. */
public final class Evaluator {
    /** A larger constant stays an expression, because every morsel descriptor carries the plan. */
    private static final long MAX_LITERAL_SIZE_BYTES = 64 * 1024;

    /** Once the larger constants of a statement total {@link #MAX_FOLDED_BYTES}, only those up to this size are folded. */
    private static final long SMALL_LITERAL_SIZE_BYTES = 256;

    private static final long MAX_FOLDED_BYTES = 8 << 20;

    private final EvaluationContext context;
    private long foldedBytes;

    public Evaluator(Session session) {
        this.context = new EvaluationContext(session, session.randomSeed());
    }

    public Vector evaluate(Expression expression, Batch input) {
        return ExpressionCompiler.compile(expression, context).evaluate(input);
    }

    /** Returns the value of a constant. One that fails has none: it must fail only if a row reaches it at run time. */
    public Optional<Literal> fold(Expression constant) {
        Vector result;
        try {
            result = evaluate(constant, new Batch(1));
        } catch (BobbinException _) {
            return Optional.empty();
        }
        long sizeBytes = result.getLogicalSizeBytes();
        if (sizeBytes > SMALL_LITERAL_SIZE_BYTES) {
            if (sizeBytes > Math.min(MAX_LITERAL_SIZE_BYTES, MAX_FOLDED_BYTES - foldedBytes)) {
                return Optional.empty();
            }
            foldedBytes += sizeBytes;
        }
        return Optional.of(new Literal(constant.type(), result.getValue(0)));
    }

    /** Returns the rows of {@code input} for which {@code predicate} is true. */
    public BitSet select(Expression predicate, Batch input) {
        int[] rows = new int[input.rowCount()];
        int count = ExpressionCompiler.compileFilter(predicate, context).select(input, rows);
        BitSet selected = new BitSet(rows.length);
        for (int i = 0; i < count; i++) {
            selected.set(rows[i]);
        }
        return selected;
    }
}
