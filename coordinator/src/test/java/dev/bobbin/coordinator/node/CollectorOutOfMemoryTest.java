package dev.bobbin.coordinator.node;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.QueryService;
import dev.bobbin.coordinator.planning.OutOfMemoryHandler;
import dev.bobbin.spi.write.GarbageCollector;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectorOutOfMemoryTest {
    private static final long HEAP_BYTES = 1000;
    private static final ClusterStatus LEADER_STATUS =
            new ClusterStatus("c1", "n1", true, 1, null, null, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());

    private final AtomicLong allocatedBytes = new AtomicLong();
    private final OutOfMemoryHandler.Heap heap = new OutOfMemoryHandler.Heap() {
        @Override
        public long getMaxBytes() {
            return HEAP_BYTES;
        }

        @Override
        public long getAllocatedBytes() {
            return allocatedBytes.get();
        }
    };

    private static final class CountingCollector implements GarbageCollector {
        final AtomicInteger passCount = new AtomicInteger();
        final AtomicInteger listingCount = new AtomicInteger();
        private final Runnable pass;

        CountingCollector(Runnable pass) {
            this.pass = pass;
        }

        @Override
        public List<PendingGarbage> listGarbage() {
            listingCount.incrementAndGet();
            return List.of();
        }

        @Override
        public void collectGarbage() {
            passCount.incrementAndGet();
            pass.run();
        }

        @Override
        public void observeClock() {}

        @Override
        public Duration getInterval() {
            return Duration.ofMillis(1);
        }
    }

    /** A parallel read wraps the error. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheCatalogWhosePassHasExhaustedTheHeapIsSkippedAlsoAfterTheRestart(boolean isWrapped) throws Exception {
        CountingCollector large = new CountingCollector(() -> {
            allocatedBytes.addAndGet(HEAP_BYTES);
            if (isWrapped) {
                throw new CompletionException(new OutOfMemoryError());
            }
            throw new OutOfMemoryError();
        });
        OutOfMemoryHandler handler = new OutOfMemoryHandler(heap, List.of());
        try (GarbageCollection collection = createCollection(handler)) {
            collection.startCollector("large", large);
            waitUntil("three rounds", () -> large.listingCount.get() >= 3 || large.passCount.get() > 1);
        }
        assertThat(large.passCount).hasValue(1);

        CountingCollector restarted = new CountingCollector(() -> {});
        CountingCollector other = new CountingCollector(() -> {});
        try (GarbageCollection collection =
                createCollection(new OutOfMemoryHandler(heap, handler.listSuspectJobIds()))) {
            collection.startCollector("large", restarted);
            collection.startCollector("other", other);
            waitUntil("three rounds", () -> restarted.listingCount.get() >= 3 && other.passCount.get() >= 3);
        }
        assertThat(restarted.passCount).hasValue(0);
    }

    private static GarbageCollection createCollection(OutOfMemoryHandler handler) {
        QueryService service =
                Reflection.newProxy(QueryService.class, (_, _, _) -> CompletableFuture.completedFuture(LEADER_STATUS));
        return new GarbageCollection(service, new SimpleMeterRegistry(), handler);
    }
}
