package dev.bobbin.spi.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.LongVector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySampleTest {
    private static final long TABLE_ROW_COUNT = 120_000_000;
    private static final int SAMPLED_ROW_COUNT = 1 << 19;

    @ParameterizedTest
    @ValueSource(longs = {50_000, 3_000_000, 30_000_000})
    void shuffledKeyIsCounted(long keyCount) {
        // Drawing rows without replacement gives each key the same number of rows in the table.
        LongStream rows = new SplittableRandom(1).longs(0, TABLE_ROW_COUNT).distinct();
        assertThat(estimateDistinctCount(rows.map(row -> row % keyCount))).isBetween(0.75 * keyCount, 1.3 * keyCount);
    }

    @Test
    void sortedKeyIsCounted() {
        assertThat(estimateDistinctCount(LongStream.range(0, TABLE_ROW_COUNT).map(row -> row / 5)))
                .isBetween(22e6, 26e6);
    }

    private static double estimateDistinctCount(LongStream keys) {
        KeySample.Collector collector = new KeySample.Collector();
        collector.add(
                SimpleType.BIGINT,
                new LongVector(SAMPLED_ROW_COUNT, keys.limit(SAMPLED_ROW_COUNT).toArray(), null));
        return KeySample.combine(List.of(collector)).estimateDistinctCount(TABLE_ROW_COUNT);
    }
}
