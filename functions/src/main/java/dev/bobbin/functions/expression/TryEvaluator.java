package dev.bobbin.functions.expression;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Evaluates a whole batch, and after an error repeats that on smaller ranges until the failing rows are isolated. */
final class TryEvaluator implements CompiledExpression {
    private static final int RANGES_PER_SPLIT = 16;

    private final SubsetEvaluator argument;
    private final boolean deterministic;
    private final Predicate<BobbinException> isCaught;
    private final BiConsumer<BobbinException, VectorBuilder> errorWriter;
    private final VectorBuilder results;

    /** @param deterministic if false, each row is evaluated alone, since a repetition would draw new random values */
    TryEvaluator(Type type, SubsetEvaluator argument, boolean deterministic, Predicate<BobbinException> isCaught) {
        this(type, argument, deterministic, isCaught, (_, target) -> target.appendNull());
    }

    /** @param errorWriter appends the result of a failing row */
    TryEvaluator(
            Type type,
            SubsetEvaluator argument,
            boolean deterministic,
            Predicate<BobbinException> isCaught,
            BiConsumer<BobbinException, VectorBuilder> errorWriter) {
        this.errorWriter = errorWriter;
        this.deterministic = deterministic;
        this.argument = argument;
        this.isCaught = isCaught;
        results = VectorBuilder.create(type, 0);
    }

    @Override
    public Vector evaluate(Batch input) {
        results.reset();
        if (deterministic) {
            Vector values = evaluateOrAppend(input, 0, input.rowCount());
            return values == null ? results.build() : values;
        }
        appendRanges(input, 0, input.rowCount(), 1);
        return results.build();
    }

    private void appendRanges(Batch input, int start, int end, int step) {
        for (int row = start; row < end; row += step) {
            Vector values = evaluateOrAppend(input, row, Math.min(end, row + step));
            if (values != null) {
                results.appendAll(values);
            }
        }
    }

    /** Returns the values of a range in which no row fails. Else appends the range's results and returns null. */
    private @Nullable Vector evaluateOrAppend(Batch input, int start, int end) {
        int[] identity = RowLists.getIdentity(end);
        try {
            return argument.evaluate(
                    input, start == 0 ? identity : Arrays.copyOfRange(identity, start, end), end - start);
        } catch (BobbinException e) {
            if (!isCaught.test(e)) {
                throw e;
            }
            if (end - start == 1) {
                errorWriter.accept(e, results);
            } else {
                appendRanges(input, start, end, Math.ceilDiv(end - start, RANGES_PER_SPLIT));
            }
            return null;
        }
    }
}
