package dev.bobbin.functions.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.functions.kernel.LongComparisons;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The lengths cover whole vectors and each length of the scalar loop after them. */
class LongPredicateTest {
    private static final long[] VALUES = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, 1L << 32, Long.MAX_VALUE};

    private final Random random = new Random(1);

    @Test
    void comparesExtremeValues() {
        for (int count = 0; count < 200; count++) {
            long[] left = createValues(count);
            long[] right = createValues(count);
            int outcomes = 1 + count % 6;
            boolean[] results = new boolean[count];

            LongComparisons.compare(left, right, count, outcomes, results);

            for (int row = 0; row < count; row++) {
                assertThat(results[row])
                        .isEqualTo((outcomes >> (1 + Integer.signum(Long.compare(left[row], right[row]))) & 1) != 0);
            }
        }
    }

    @Test
    void selectsRangesOfExtremeValues() {
        for (int count = 1; count < 200; count++) {
            long[] values = createValues(count);
            long[] bounds = createValues(2);
            int[] rows = new int[count];

            int selectedCount = new RangeSelector(0, bounds[0], bounds[1])
                    .select(
                            new Batch(count, new LongVector(count, values, null)),
                            RowLists.getIdentity(count),
                            count,
                            rows);

            assertThat(Arrays.copyOf(rows, selectedCount))
                    .isEqualTo(IntStream.range(0, count)
                            .filter(row -> values[row] >= bounds[0] && values[row] <= bounds[1])
                            .toArray());
        }
    }

    private long[] createValues(int count) {
        return random.ints(count, 0, VALUES.length)
                .mapToLong(index -> VALUES[index])
                .toArray();
    }
}
