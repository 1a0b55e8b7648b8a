package dev.bobbin.spi.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.BackgroundIo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadSourceTest {
    private static final List<Split> SPLITS = IntStream.range(0, 20)
            .mapToObj(index -> new Split(1, index, new byte[0]))
            .toList();

    @Test
    void returnsRowsInSplitOrderAndAFailureAtItsSplit() {
        BobbinException failure = new BobbinException(ConnectorErrorCode.FILE_MISSING, "Split 12 is missing");
        try (BatchSource source = new ReadAheadSource(SPLITS, split -> {
            if (split.rowCount() == 12) {
                throw failure;
            }
            return createSource((int) split.rowCount(), () -> {});
        })) {
            for (int rowCount = 1; rowCount < 12; rowCount++) {
                assertThat(source.next().rowCount()).isEqualTo(rowCount);
            }
            assertThatThrownBy(source::next).isSameAs(failure);
        }
    }

    @Test
    void closesTheSplitsThatItOpenedEarly() throws InterruptedException {
        CountDownLatch openSources = new CountDownLatch(3);
        try (BatchSource source =
                new ReadAheadSource(SPLITS.subList(1, 4), _ -> createSource(1, openSources::countDown))) {
            assertThat(source.next()).isNotNull();
        }
        assertThat(openSources.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void readerOfRemoteSplitsWaitsOnlyThroughItsWaiter() {
        CompletableFuture<Boolean> response = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
        BackgroundIo.Waiter waiter = new BackgroundIo.Waiter() {
            @Override
            public <T> T await(CompletableFuture<T> result) {
                response.complete(true);
                return result.join();
            }
        };
        try (BatchSource source = new ReadAheadSource(
                SPLITS, _ -> response.thenApply(_ -> createSource(1, () -> {})).join(), waiter, 1 << 20)) {
            assertThat(source.next().rowCount()).isEqualTo(1);
        }
    }

    /** A virtual thread that hangs in a mount keeps its carrier thread, of which there is one for each core. */
    @Test
    void opensLocalSplitsOnPlatformThreads() {
        try (BatchSource source = new ReadAheadSource(
                SPLITS, _ -> createSource(Thread.currentThread().isVirtual() ? 2 : 1, () -> {}))) {
            SPLITS.forEach(_ -> assertThat(source.next().rowCount()).isEqualTo(1));
        }
    }

    private static BatchSource createSource(int rowCount, Runnable closeAction) {
        return new BatchSource() {
            private boolean exhausted = rowCount == 0;

            @Override
            public Batch next() {
                Batch batch = exhausted ? null : new Batch(rowCount);
                exhausted = true;
                return batch;
            }

            @Override
            public void close() {
                closeAction.run();
            }
        };
    }
}
