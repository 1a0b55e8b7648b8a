package dev.bobbin.planner.cost;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.planner.expression.Evaluator;
import java.util.Optional;
import java.util.function.Function;

/**
 * Evaluates expressions on table samples for one statement, within a budget. Work is counted in the kernels' calls of {@link
 * ThreadControl#yieldIfNeeded}, each of which stands for a fixed number of steps, so that no plan depends on time.
 */
final class SampleEvaluator {
    /** Enough for about 60 functions of short text. */
    private static final int MAX_EXPRESSION_WORK = 512;

    /** Once the statement has used this up, an expression gets {@link #MIN_EXPRESSION_WORK}. */
    private static final int MAX_STATEMENT_WORK = 8192;

    private static final int MIN_EXPRESSION_WORK = 16;

    /** It is no {@link BobbinException}, so that TRY does not catch it. */
    private static final class BudgetExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Evaluator evaluator;
    private long usedWork;

    SampleEvaluator(Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    /** Returns the result of {@code evaluation}, or nothing if it fails or exceeds the budget. */
    <T> Optional<T> tryEvaluate(Function<Evaluator, T> evaluation) {
        long maxWork = usedWork + Math.clamp(MAX_STATEMENT_WORK - usedWork, MIN_EXPRESSION_WORK, MAX_EXPRESSION_WORK);
        try {
            return Optional.of(ThreadControl.callWithAddedYieldHook(
                    () -> {
                        if (++usedWork > maxWork) {
                            throw new BudgetExceededException();
                        }
                    },
                    () -> evaluation.apply(evaluator)));
        } catch (BobbinException | BudgetExceededException _) {
            // Another condition may exclude a failing row. If none does, the query reports the error when it runs.
            return Optional.empty();
        }
    }
}
