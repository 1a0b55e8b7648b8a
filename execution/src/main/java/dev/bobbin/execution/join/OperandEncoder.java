package dev.bobbin.execution.join;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.functions.expression.CompiledExpression;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the order prefixes of one operand of an inequality. One thread uses it. */
final class OperandEncoder {
    private final CompiledExpression expression;
    private final RowOrder order;
    private final @Nullable TextRanks ranks;
    private long[] prefixes = new long[0];

    /**
     * {@code isSmallerOperand} tells on which side of the inequality the operand is, and {@code acceptsNull} whether the
     * condition holds if it is null. With {@code ranks}, the ranks replace the prefixes.
     */
    OperandEncoder(
            Expression operand,
            boolean isSmallerOperand,
            boolean acceptsNull,
            @Nullable TextRanks ranks,
            Session session) {
        this.ranks = ranks;
        // A computed operand may be null because it failed for a row, and that row must reach the filter, which
        // decides whether the error counts.
        boolean rejectsNull = !acceptsNull && operand instanceof Expression.ColumnReference;
        expression = ExpressionCompiler.compile(suppressErrors(operand), new EvaluationContext(session, 0));
        order = new RowOrder(List.of(operand.type()), List.of(new SortKey(0, true, isSmallerOperand != rejectsNull)));
    }

    static Expression suppressErrors(Expression operand) {
        return operand instanceof Expression.ColumnReference
                ? operand
                : new Expression.Call(Operators.CATCH, List.of(operand), operand.type());
    }

    /** Returns a prefix for each row, valid until the next call. */
    long[] encode(Batch batch) {
        prefixes = Buffers.ensureLength(prefixes, batch.rowCount());
        Vector values = expression.evaluate(batch);
        order.encodePrefixes(new Batch(batch.rowCount(), values), prefixes);
        if (ranks != null) {
            ranks.replacePrefixes(values, prefixes);
        }
        return prefixes;
    }

    long[] encodeAll(Batch rows) {
        long[] all = new long[rows.rowCount()];
        for (int offset = 0; offset < all.length; offset += Batch.TARGET_ROW_COUNT) {
            int count = Math.min(Batch.TARGET_ROW_COUNT, all.length - offset);
            ThreadControl.yieldIfNeeded();
            System.arraycopy(encode(rows.slice(offset, count)), 0, all, offset, count);
        }
        return all;
    }
}
