package dev.bobbin.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.core.error.Failure;
import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutOfMemoryHandlerTest {
    private static final long HEAP_BYTES = 1000;

    private final FakeHeap heap = new FakeHeap();
    private final OutOfMemoryHandler handler = new OutOfMemoryHandler(heap, List.of());

    /** Stands for a call that never returns. */
    private static final class RestartException extends RuntimeException {}

    private static final class FakeHeap implements OutOfMemoryHandler.Heap {
        boolean exhausted;
        long allocatedBytes;

        @Override
        public boolean isExhausted() {
            return exhausted;
        }

        @Override
        public boolean isRestartPending() {
            return exhausted;
        }

        @Override
        public void awaitRestart() {
            throw new RestartException();
        }

        @Override
        public long getMaxBytes() {
            return HEAP_BYTES;
        }

        @Override
        public long getAllocatedBytes() {
            return allocatedBytes;
        }
    }

    @Test
    void jobThatExhaustsTheHeapFailsAndIsNotRunAgainAfterTheRestart() {
        heap.exhausted = true;
        assertThatThrownBy(() -> runFailingJob("large", HEAP_BYTES, new CompletionException(new OutOfMemoryError())))
                .satisfies(e -> assertThat(Failure.from(e).name()).isEqualTo("GENERIC_INSUFFICIENT_RESOURCES"));

        for (OutOfMemoryHandler each : List.of(handler, new OutOfMemoryHandler(heap, handler.listSuspectJobIds()))) {
            assertThatThrownBy(() -> each.runJob("large", () -> 1))
                    .isInstanceOf(OutOfMemoryHandler.JobFailedException.class);
            assertThat(each.runJob("other", () -> 1)).isOne();
        }
    }

    /** The fractions are those with which planning once failed at a kill of the leader, or was required to survive it. */
    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.8, 10})
    void allocationWithoutAnErrorLeavesNoSuspect(double allocatedFraction) {
        var _ = handler.runJob("valid", () -> heap.allocatedBytes += (long) (allocatedFraction * HEAP_BYTES));

        assertThat(handler.listSuspectJobIds()).isEmpty();
    }

    @Test
    void smallJobInAHeapThatAnotherHasExhaustedIsLeftToTheNextLeader() {
        heap.exhausted = true;
        assertThatThrownBy(() -> handler.runJob("large", () -> {
                    heap.allocatedBytes += HEAP_BYTES;
                    assertThatThrownBy(() -> runFailingJob("small", 1, new CompletionException(new OutOfMemoryError())))
                            .isInstanceOf(RestartException.class);
                    assertThatThrownBy(() -> handler.awaitRestartIfCausedByJob(new OutOfMemoryError()))
                            .isInstanceOf(RestartException.class);
                    throw new OutOfMemoryError();
                }))
                .isInstanceOf(OutOfMemoryHandler.JobFailedException.class);

        assertThat(handler.listSuspectJobIds()).containsExactly("large");
    }

    @Test
    void jobWithAnotherErrorInAnExhaustedHeapIsNotRepeatedBeforeTheRestart() {
        heap.exhausted = true;

        assertThatThrownBy(() -> runFailingJob("commit", HEAP_BYTES, new IllegalStateException()))
                .isInstanceOf(RestartException.class);

        assertThat(handler.listSuspectJobIds()).containsExactly("commit");
    }

    @Test
    void oversizedAllocationFailsItsJobWithoutARestart() {
        RuntimeException error = new CompletionException(new OutOfMemoryError());

        assertThatThrownBy(() -> runFailingJob("oversized", 1, error)).isSameAs(error);

        assertThat(handler.listSuspectJobIds()).isEmpty();
    }

    @Test
    void canceledAndRunningJobsAreSuspectsIfTheErrorReachesNone() {
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> runFailingJob("small", 1, new CancellationException()))
                    .isInstanceOf(CancellationException.class);
            assertThatThrownBy(() -> runFailingJob("canceled", HEAP_BYTES, new CancellationException()))
                    .isInstanceOf(CancellationException.class);
        } finally {
            var _ = Thread.interrupted();
        }

        assertThat(handler.runJob("running", handler::listSuspectJobIds)).containsExactly("canceled", "running");
        assertThat(handler.runJob("canceled", () -> 1)).isOne();
    }

    @Test
    void earlierFailureWithoutAnExhaustedHeapHidesNoSuspect() {
        assertThatThrownBy(() -> runFailingJob("earlier", HEAP_BYTES, new CompletionException(new OutOfMemoryError())))
                .isInstanceOf(OutOfMemoryHandler.JobFailedException.class);

        assertThat(handler.runJob("running", handler::listSuspectJobIds)).containsExactly("earlier", "running");
    }

    @Test
    @ExpectedFailure("one-statement-takes-the-majority")
    void unrelatedJobThatSpansAnExhaustionIsLeftToTheNextLeader() {
        heap.exhausted = true;

        // Another job has allocated the bytes.
        assertThatThrownBy(() -> runFailingJob("slow", HEAP_BYTES, new CompletionException(new OutOfMemoryError())))
                .isInstanceOf(RestartException.class);
    }

    @Test
    @ExpectedFailure("one-statement-takes-the-majority")
    void allocatingJobIsRememberedIfOnlyAnUnrelatedJobGetsTheError() {
        heap.exhausted = true;

        List<String> suspectIds = handler.runJob("allocating", () -> {
            var _ = catchThrowable(
                    () -> runFailingJob("slow", HEAP_BYTES, new CompletionException(new OutOfMemoryError())));
            return handler.listSuspectJobIds();
        });

        assertThat(suspectIds).contains("allocating");
    }

    private void runFailingJob(String jobId, long allocatedBytes, RuntimeException error) {
        var _ = handler.runJob(jobId, () -> {
            heap.allocatedBytes += allocatedBytes;
            throw error;
        });
    }
}
