package dev.bobbin.functions.kernel;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.vector.FlatVector;
import java.time.DateTimeException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowFunction} to each row. */
public final class RowKernel implements Kernel {
    private static final int MIN_STEPS_PER_ROW = 64;

    private final RowFunction function;
    private final @Nullable BatchFunction fastPath;
    private final FunctionLoops loops;
    private final Arguments in;
    private final Output out;
    private final WorkCounter work = new WorkCounter();
    private @Nullable IntConsumer failedRowListener;

    public RowKernel(BoundCall call, RowFunction function) {
        this(call, function, null);
    }

    public RowKernel(BoundCall call, RowFunction function, @Nullable BatchFunction fastPath) {
        this.function = function;
        this.fastPath = fastPath;
        loops = FunctionLoops.COPIES.get(function.getClass());
        in = new Arguments(call);
        out = Output.create(call.returnType());
    }

    @Override
    public FlatVector apply(FlatVector[] arguments, int size, boolean @Nullable [] nulls) {
        FlatVector results = fastPath == null ? null : fastPath.tryApply(arguments, size, nulls);
        if (results != null) {
            work.add(size);
            return results;
        }
        in.setVectors(arguments);
        out.reset();
        int stepsPerRow = estimateStepsPerRow(arguments, size);
        int chunkSize = Math.max(1, WorkCounter.STEPS_PER_YIELD / stepsPerRow);
        for (int start = 0; start < size; start += chunkSize) {
            int end = Math.min(size, start + chunkSize);
            applyToRange(start, end, nulls);
            work.add((end - start) * stepsPerRow);
        }
        return out.build();
    }

    /** Makes a row null if it raises an error that TRY catches. It has no effect on containers, which a failed row leaves half written. */
    public void convertErrorsToNulls(IntConsumer listener) {
        failedRowListener = out.isContainer() ? null : listener;
    }

    private void applyToRange(int start, int end, boolean @Nullable [] nulls) {
        for (int firstRow = start; firstRow < end; firstRow = in.getRow() + 1) {
            BobbinException error;
            try {
                loops.applyToRows(function, in, out, firstRow, end, nulls);
                return;
            } catch (ArithmeticException | DateTimeException e) {
                error = Errors.createOutOfRangeError(
                        "Result is out of range for %s: %s", out.getType(), e.getMessage());
            } catch (BobbinException e) {
                error = e;
            }
            if (failedRowListener == null || !Errors.isCaughtByTry(error)) {
                throw error;
            }
            failedRowListener.accept(in.getRow());
            out.writeNull();
        }
    }

    /** Returns the bytes or elements of the longest value, so that rows of long values yield more often. */
    private static int estimateStepsPerRow(@Nullable FlatVector[] arguments, int size) {
        int stepCount = MIN_STEPS_PER_ROW;
        for (FlatVector argument : arguments) {
            int[] lengths = ValueLimits.findLengths(argument);
            if (lengths != null) {
                for (int row = 0; row < size; row++) {
                    stepCount = Math.max(stepCount, lengths[row]);
                }
            }
        }
        return stepCount;
    }
}
