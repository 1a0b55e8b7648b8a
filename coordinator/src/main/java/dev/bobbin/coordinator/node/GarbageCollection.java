package dev.bobbin.coordinator.node;

import dev.bobbin.coordinator.api.QueryService;
import dev.bobbin.coordinator.planning.OutOfMemoryHandler;
import dev.bobbin.spi.write.GarbageCollector;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each catalog's {@link GarbageCollector} on a thread of its own, while this coordinator leads. */
final class GarbageCollection implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollection.class);

    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("garbage-collector-", 0).factory());
    private final QueryService service;
    private final MeterRegistry registry;
    private final OutOfMemoryHandler outOfMemory;

    GarbageCollection(QueryService service, MeterRegistry registry, OutOfMemoryHandler outOfMemory) {
        this.outOfMemory = outOfMemory;
        this.service = service;
        this.registry = registry;
    }

    void startCollector(String catalog, GarbageCollector collector) {
        AtomicLong pendingCount = registerGauge("pending", catalog);
        AtomicLong overdueCount = registerGauge("overdue", catalog);
        executor.execute(() -> {
            try {
                while (!executor.isShutdown()) {
                    Thread.sleep(collector.getInterval());
                    try {
                        List<GarbageCollector.PendingGarbage> garbage = collectGarbage(catalog, collector);
                        long now = System.currentTimeMillis();
                        pendingCount.set(garbage.size());
                        overdueCount.set(garbage.stream()
                                .filter(pending -> pending.waitReason() != null && pending.dueEpochMillis() <= now)
                                .count());
                    } catch (RuntimeException e) {
                        LOG.warn("Cannot collect the garbage of catalog {}: {}", catalog, e.toString());
                    }
                }
            } catch (InterruptedException _) {
                // The coordinator is stopping.
            }
        });
    }

    /** Returns the garbage that remains; none on a standby. */
    private List<GarbageCollector.PendingGarbage> collectGarbage(String catalog, GarbageCollector collector) {
        if (!service.getClusterStatus().join().leader()) {
            collector.observeClock();
            return List.of();
        }
        try {
            var _ = outOfMemory.runJob("garbage-" + catalog, () -> {
                collector.collectGarbage();
                return true;
            });
        } catch (OutOfMemoryHandler.JobFailedException _) {
            LOG.warn(
                    "This coordinator collects no garbage of catalog {}, because it ran out of heap doing so. Restart it with a larger heap",
                    catalog);
        }
        return collector.listGarbage();
    }

    private AtomicLong registerGauge(String name, String catalog) {
        AtomicLong count = new AtomicLong();
        Gauge.builder("bobbin.coordinator.garbage." + name, count::get)
                .tag("catalog", catalog)
                .register(registry);
        return count;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
