package dev.bobbin.connectors.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Batch;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

class LiveRowSelectorTest {
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.01, 0.5, 1})
    void selectsExactlyTheLiveRowsAcrossSkippedRowGroups(double deletedFraction) {
        SplittableRandom random = new SplittableRandom(1);
        long start = (1L << 32) - 10_000;
        long end = start + 20_000;
        Roaring64NavigableMap deleted = new Roaring64NavigableMap();
        LongStream.range(start, end)
                .filter(_ -> random.nextDouble() < deletedFraction)
                .forEach(deleted::addLong);
        LiveRowSelector selector = new LiveRowSelector(deleted);
        for (long position = start; position < end; position += random.nextLong(2) * random.nextInt(100)) {
            selector.seekTo(position);
            for (int batch = 0; batch < 3; batch++) {
                long batchStart = position;
                int[] rows = new int[random.nextInt(1, 200)];
                int count = selector.select(new Batch(rows.length), rows);
                assertThat(Arrays.copyOf(rows, count))
                        .isEqualTo(IntStream.range(0, rows.length)
                                .filter(row -> !deleted.contains(batchStart + row))
                                .toArray());
                position += rows.length;
            }
        }
    }
}
