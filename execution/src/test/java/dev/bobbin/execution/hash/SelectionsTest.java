package dev.bobbin.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.BooleanSelections;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The lengths cover whole vectors and each length of the scalar loop after them. No array has spare entries. */
class SelectionsTest {
    private final Random random = new Random(1);

    @Test
    void selectsRowsBySign() {
        for (int count = 0; count < 70; count++) {
            int[] values = random.ints(count, -2, 2).toArray();
            int[] rows = new int[count];

            assertThat(Arrays.copyOf(rows, Selections.selectNegative(values, count, rows)))
                    .isEqualTo(IntStream.range(0, count)
                            .filter(row -> values[row] < 0)
                            .toArray());
            assertThat(Arrays.copyOf(rows, Selections.selectNonNegative(values, count, rows)))
                    .isEqualTo(IntStream.range(0, count)
                            .filter(row -> values[row] >= 0)
                            .toArray());
        }
    }

    @Test
    void selectsRowsInPlace() {
        for (int count = 0; count < 70; count++) {
            int[] values = random.ints(count, -9, 2).toArray();
            int[] expected =
                    IntStream.range(0, count).filter(row -> values[row] < 0).toArray();

            assertThat(Arrays.copyOf(values, Selections.selectNegative(values, count, values)))
                    .isEqualTo(expected);
        }
    }

    @Test
    void compactsNonNegativeValues() {
        for (int count = 0; count < 70; count++) {
            int[] values = random.ints(count, -5, 9).toArray();
            int[] expectedRows =
                    IntStream.range(0, count).filter(row -> values[row] >= 0).toArray();
            int[] expectedValues =
                    Arrays.stream(values).filter(value -> value >= 0).toArray();
            int[] rows = new int[count];

            int selectedCount = Selections.compactNonNegative(values, count, rows);

            assertThat(Arrays.copyOf(rows, selectedCount)).isEqualTo(expectedRows);
            assertThat(Arrays.copyOf(values, selectedCount)).isEqualTo(expectedValues);
        }
    }

    @Test
    void copiesFlaggedValuesInPlace() {
        for (int count = 0; count < 140; count++) {
            int[] values = random.ints(count).toArray();
            boolean[] flags = new boolean[count];
            IntStream.range(0, count).forEach(row -> flags[row] = random.nextBoolean());
            boolean flag = random.nextBoolean();
            int[] expected = IntStream.range(0, count)
                    .filter(row -> flags[row] == flag)
                    .map(row -> values[row])
                    .toArray();

            assertThat(Arrays.copyOf(values, BooleanSelections.copyFlagged(values, flags, flag, count, values)))
                    .isEqualTo(expected);
        }
    }
}
