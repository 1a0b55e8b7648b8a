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
import dev.bobbin.functions.expression.RowSelector;
import dev.bobbin.plan.node.JoinBound;
import dev.bobbin.plan.node.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the order prefixes of one operand of an inequality. One thread uses it. */
final class OperandEncoder {
    private final CompiledExpression expression;
    private final RowOrder order;
    private final @Nullable TextRanks ranks;
    private final RowSelector unboundedSelector;
    private final long unboundedPrefix;
    private long[] prefixes = new long[0];
    private int[] unboundedRows = new int[0];

    /** {@code isSmallerOperand} tells on which side of the inequality the operand is. With {@code ranks}, the ranks replace the prefixes. */
    OperandEncoder(JoinBound.Operand operand, boolean isSmallerOperand, @Nullable TextRanks ranks, Session session) {
        this.ranks = ranks;
        EvaluationContext context = new EvaluationContext(session, 0);
        expression = ExpressionCompiler.compile(operand.value(), context);
        unboundedSelector = ExpressionCompiler.compileFilter(operand.unbounded(), context);
        unboundedPrefix = isSmallerOperand ? Long.MIN_VALUE : Long.MAX_VALUE;
        order = new RowOrder(List.of(operand.value().type()), List.of(new SortKey(0, true, !isSmallerOperand)));
    }

    /** Returns a prefix for each row, valid until the next call. */
    long[] encode(Batch batch) {
        prefixes = Buffers.ensureLength(prefixes, batch.rowCount());
        Vector values = expression.evaluate(batch);
        order.encodePrefixes(new Batch(batch.rowCount(), values), prefixes);
        if (ranks != null) {
            ranks.replacePrefixes(values, prefixes);
        }
        unboundedRows = Buffers.ensureLength(unboundedRows, batch.rowCount());
        int unboundedCount = unboundedSelector.select(batch, unboundedRows);
        for (int i = 0; i < unboundedCount; i++) {
            prefixes[unboundedRows[i]] = unboundedPrefix;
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
