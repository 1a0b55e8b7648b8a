package dev.bobbin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class HeapGuardTest {
    private final FakeProcess process = new FakeProcess();
    private final HeapGuard guard = new HeapGuard(process);

    private static final class FakeProcess implements HeapGuard.Subject {
        double liveFraction;
        double reclaimableFraction;
        /** The part of {@code liveFraction} that belongs to an attempt that never allocates fastest. */
        double idleAttemptFraction;

        long collectionMillis;
        int evictionCount;
        boolean restarted;
        boolean hasRunningAttempts = true;
        long promotedBytes;

        @Override
        public long getPromotedBytes() {
            return promotedBytes;
        }

        @Override
        public void collectGarbage() {
            promotedBytes = 0;
        }

        @Override
        public double getLiveFraction() {
            return liveFraction + reclaimableFraction;
        }

        @Override
        public long getCollectionMillis() {
            return collectionMillis;
        }

        @Override
        public void reclaimMemory() {
            reclaimableFraction = 0;
        }

        @Override
        public void evictAttempt() {
            evictionCount++;
        }

        @Override
        public void evictAllAttempts() {
            liveFraction -= idleAttemptFraction;
            idleAttemptFraction = 0;
        }

        @Override
        public boolean hasRunningAttempts() {
            return hasRunningAttempts;
        }

        @Override
        public void restart() {
            restarted = true;
        }
    }

    @Test
    void anIdleWorkerCollectsOnlyLargeGarbageAndKeepsItsCaches() {
        process.reclaimableFraction = 0.1;
        process.promotedBytes = HeapGuard.MAX_IDLE_GARBAGE_BYTES;
        guard.collectWhileIdle();
        assertThat(process.promotedBytes).isPositive();

        process.promotedBytes++;
        guard.collectWhileIdle();
        assertThat(process.promotedBytes).isZero();
        assertThat(process.reclaimableFraction).isPositive();
    }

    @Test
    void evictsOnlyIfReclaimingDoesNotHelp() {
        process.liveFraction = 0.7;
        process.reclaimableFraction = 0.29;
        guard.check(100);
        assertThat(process.evictionCount).isZero();

        process.liveFraction = 0.95;
        guard.check(100);
        assertThat(process.evictionCount).isOne();
    }

    @Test
    void restartsWhenThrashingButNotAfterOneSuspension() {
        runChecks(1, 600_000, 600_000);
        runChecks(600, 100, 50);
        assertThat(process.restarted).isFalse();

        runChecks(60, 1_000, 950);
        assertThat(process.restarted).isTrue();
    }

    @Test
    void evictsEveryAttemptBeforeItRestarts() {
        process.liveFraction = 0.99;
        process.idleAttemptFraction = 0.5;

        for (int index = 0; index < 900; index++) {
            runChecks(1, 100, process.liveFraction > 0.9 ? 95 : 5);
        }

        assertThat(process.restarted).isFalse();
    }

    /** No eviction frees anything, as when the thread that holds the memory reaches no yield point. */
    @Test
    @ExpectedFailure("uncounted-worker-memory-fails-other-query")
    void workerSurvivesAHeapThatIsFullOfUncountedMemory() {
        process.liveFraction = 0.99;

        runChecks(300, 100, 95);

        assertThat(process.restarted).isFalse();
    }

    @Test
    void restartsIfTheHeapStaysFullWithoutAnAttempt() {
        process.liveFraction = 0.85;
        runChecks(100, 100, 10);
        process.hasRunningAttempts = false;
        runChecks(10, 100, 10);
        assertThat(process.restarted).isFalse();

        runChecks(20, 100, 10);
        assertThat(process.restarted).isTrue();
    }

    @Test
    void heapThatEachEvictionFreesCausesNoRestart() {
        for (int index = 0; index < 100; index++) {
            process.liveFraction = 0.85;
            runChecks(50, 100, 10);
            process.liveFraction = 0.5;
            runChecks(1, 100, 10);
        }

        assertThat(process.restarted).isFalse();
    }

    private void runChecks(int checkCount, long intervalMillis, long collectionMillis) {
        for (int i = 0; i < checkCount; i++) {
            process.collectionMillis += collectionMillis;
            guard.check(intervalMillis);
        }
    }
}
