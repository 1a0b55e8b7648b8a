package dev.bobbin.spi.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.plan.stage.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitListingTest {
    @Test
    void rowCountEndsAnInfiniteListing() {
        AtomicBoolean closed = new AtomicBoolean();
        List<Split> splits = new ArrayList<>();
        Stream<ListedSplit> stream = Stream.generate(() -> new ListedSplit(new Split(1, 1000, new byte[0]), 10))
                .onClose(() -> closed.set(true));
        SplitListing.drain(SplitSource.of(stream), 41, splits::add);
        assertThat(splits).hasSize(5);
        assertThat(closed).isTrue();
    }

    @Test
    void failureOfTheLoaderIsNotWrapped() {
        RuntimeException failure = new IllegalStateException();
        SplitSource source = SplitSource.afterLoad(
                SplitListing.loadInBackground(() -> {
                    throw failure;
                }),
                _ -> Stream.empty());
        assertThatThrownBy(() -> SplitListing.drain(source, 1, _ -> {})).isSameAs(failure);
    }

    @Test
    void interruptedPlannerInterruptsTheLoader() throws InterruptedException {
        Thread planner = Thread.currentThread();
        CountDownLatch stopped = new CountDownLatch(1);
        SplitSource source = SplitSource.afterLoad(
                SplitListing.loadInBackground(() -> {
                    planner.interrupt();
                    while (!Thread.currentThread().isInterrupted()) {
                        LockSupport.park();
                    }
                    stopped.countDown();
                    return true;
                }),
                _ -> Stream.empty());
        assertThatThrownBy(() -> SplitListing.drain(source, 1, _ -> {})).isInstanceOf(CancellationException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(stopped.await(1, TimeUnit.MINUTES)).isTrue();
    }
}
