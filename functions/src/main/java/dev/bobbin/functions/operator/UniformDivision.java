package dev.bobbin.functions.operator;

import static dev.bobbin.core.type.DecimalType.MAX_SHORT_PRECISION;
import static dev.bobbin.core.type.SimpleType.BIGINT;

import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.functions.kernel.BatchFunction;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.OutputArrays;
import dev.bobbin.functions.kernel.Rescaler;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The integer quotients or remainders of a batch whose rows have one positive divisor, computed with its reciprocal. */
final class UniformDivision implements BatchFunction {
    /** Fewer rows do not amortize the computation of a reciprocal. */
    private static final int MIN_ROW_COUNT = 128;

    private final boolean returnsRemainders;
    private final OutputArrays buffers = new OutputArrays();
    private @Nullable Rescaler rescaler;
    private long rescalerDivisor;

    UniformDivision(boolean returnsRemainders) {
        this.returnsRemainders = returnsRemainders;
    }

    @Override
    public @Nullable FlatVector tryApply(FlatVector[] arguments, int size, boolean @Nullable [] nulls) {
        if (size < MIN_ROW_COUNT) {
            return null;
        }
        long[] divisors = ((LongVector) arguments[1]).values();
        long divisor = divisors[0];
        if (divisor <= 0
                || divisor > Decimals.getPowerOfTen(MAX_SHORT_PRECISION)
                || Buffers.findDifferentBits(divisors, size, divisor) != 0) {
            return null;
        }
        if (rescaler == null || rescalerDivisor != divisor) {
            rescaler = new Rescaler(divisor, RoundingMode.DOWN, returnsRemainders ? divisor : 1, BIGINT);
            rescalerDivisor = divisor;
        }
        LongVector truncated = (LongVector) rescaler.tryApply(arguments, size, nulls);
        if (truncated == null || !returnsRemainders) {
            return truncated;
        }
        long[] dividends = ((LongVector) arguments[0]).values();
        return new LongVector(
                size, LongLoops.subtract(dividends, truncated.values(), size, buffers.getLongs(size)), nulls);
    }
}
