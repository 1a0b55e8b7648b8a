package dev.bobbin.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.Catalogs;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanningMemoryTest {
    /** The statement may be refused. Planning runs on other threads, so the allocations of all threads count. */
    @Test
    void memoryForPlanningIsNotTheProductOfColumnCountAndNameLength() {
        Planner planner = new Planner(Catalogs.of(Map.of()));
        Session session = Session.of("user", null, null, 0);
        var _ = planner.plan("SELECT t.* FROM (SELECT 1 AS a) t", session);
        String sql = "SELECT %s t.* FROM (SELECT 1 AS %s) t".formatted("t.*,".repeat(1000), "a".repeat(100_000));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getTotalThreadAllocatedBytes();
        assertThat(catchThrowable(() -> planner.plan(sql, session)))
                .matches(thrown -> thrown == null || thrown instanceof BobbinException);
        assertThat(threads.getTotalThreadAllocatedBytes() - startBytes)
                .as("the bytes allocated for %d characters", sql.length())
                .isLessThan(64 << 20);
    }

    @Test
    void foldedConstantsOfAStatementHaveABoundedSize() {
        String sql = IntStream.range(0, 600)
                .mapToObj(start -> "sequence(%d, %d)".formatted(start, start + 7000))
                .collect(Collectors.joining(",", "VALUES ", ""));

        PlannedStatement planned = new Planner(Catalogs.of(Map.of())).plan(sql, Session.of("user", null, null, 0));

        // With every constant folded, the result would be the rows themselves.
        assertThat(planned.getClass()).isEqualTo(PlannedStatement.Query.class);
    }

    @Test
    void garbageFailsNoJob() {
        FakeHeap heap = new FakeHeap();
        try (PlanningHeapGuard.Job job = new PlanningHeapGuard(heap).startJob()) {
            heap.allocatedBytes = 900;
            heap.garbageBytes = 900;

            job.checkHeap();

            assertThat(heap.garbageBytes).isZero();
        }
    }

    @Test
    void fullHeapFailsTheLargestJobOnly() {
        FakeHeap heap = new FakeHeap();
        PlanningHeapGuard guard = new PlanningHeapGuard(heap);
        try (PlanningHeapGuard.Job large = guard.startJob()) {
            heap.allocatedBytes = 700;
            large.checkHeap();
            try (PlanningHeapGuard.Job small = guard.startJob()) {
                heap.allocatedBytes = 800;
                heap.liveBytes = 800;

                small.checkHeap();

                assertThat(Failure.from(catchThrowable(large::checkHeap)).name())
                        .isEqualTo("GENERIC_INSUFFICIENT_RESOURCES");
            }
        }
    }

    @Test
    void memoryThatAnEvictedJobStillHoldsFailsNoOtherJob() throws InterruptedException {
        FakeHeap heap = new FakeHeap();
        PlanningHeapGuard guard = new PlanningHeapGuard(heap);
        PlanningHeapGuard.Job large = guard.startJob();
        heap.allocatedBytes = 700;
        large.checkHeap();
        try (PlanningHeapGuard.Job small = guard.startJob()) {
            heap.allocatedBytes = 800;
            heap.liveBytes = 800;
            small.checkHeap();
            heap.allocatedBytes = 850;
            FutureTask<Void> secondCheck = new FutureTask<>(small::checkHeap, null);
            Thread thread = Thread.ofPlatform().start(secondCheck);
            while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                thread.join(1);
            }

            heap.liveBytes = 100;
            large.close();

            assertThat(secondCheck).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @ParameterizedTest
    @CsvSource({"400, false", "750, true"})
    void concurrentCollectionIsJudgedAfterItHasFreedItsGarbage(long liveBytes, boolean expectsFailure) {
        FakeHeap heap = new FakeHeap();
        heap.isConcurrent = true;
        try (PlanningHeapGuard.Job job = new PlanningHeapGuard(heap).startJob()) {
            heap.allocatedBytes = 780;
            heap.liveBytes = liveBytes;
            heap.garbageBytes = 780 - liveBytes;

            assertThat(catchThrowable(job::checkHeap) != null).isEqualTo(expectsFailure);
        }
    }

    private static final class FakeHeap implements PlanningHeapGuard.Heap {
        long allocatedBytes;
        long liveBytes;
        long garbageBytes;
        boolean isConcurrent;

        @Override
        public long getMaxBytes() {
            return 1000;
        }

        @Override
        public long getTenuredBytes() {
            return liveBytes + garbageBytes;
        }

        @Override
        public long getThreadAllocatedBytes() {
            return allocatedBytes;
        }

        @Override
        public void runYoungCollection() {
            garbageBytes = Math.max(0, garbageBytes - 50);
        }

        @Override
        public void collectGarbage() {
            garbageBytes = isConcurrent ? garbageBytes : 0;
        }
    }
}
