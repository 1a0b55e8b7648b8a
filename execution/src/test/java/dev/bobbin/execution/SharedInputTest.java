package dev.bobbin.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.SharedRead;
import dev.bobbin.plan.stage.Fragment;
import dev.bobbin.plan.stage.SharedInput;
import dev.bobbin.plan.stage.StageOutput;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedInputTest {
    private static final TestRows KEYS = TestRows.ofSequence(0, 1_000_003, 40_000);

    private final TestStage stage = new TestStage();
    private final SharedRead sharedKeys = stage.addSharedInput(KEYS, 8);
    private final Join join = new Join(
            JoinType.INNER,
            stage.addExchange(KEYS),
            sharedKeys,
            List.of(new JoinKey(0, 0, false)),
            Expression.TRUE,
            List.of(1),
            0);

    @Test
    void concurrentMorselsGetTheSameRows() throws Exception {
        try (StageExecution execution = createExecution(join);
                ExecutorService threads = Executors.newFixedThreadPool(4)) {
            List<Future<List<List<Value>>>> results = IntStream.range(0, 8)
                    .mapToObj(morsel -> threads.submit(() -> runMorsel(execution, morsel, () -> {})))
                    .toList();
            for (Future<List<List<Value>>> result : results) {
                TestRows.assertSameOrder(result.get(), KEYS.rows());
            }
        }
    }

    @Test
    void laterMorselsReadNoPiece() {
        try (StageExecution execution = createExecution(sharedKeys);
                TestStage.Environment environment = stage.createEnvironment(1, () -> {})) {
            runMorsel(execution, 0, () -> {});

            TestRows.assertSameOrder(TestRows.read(execution.openMorsel(stage.getInputs(), environment)), KEYS.rows());
            assertThat(environment.hasOpenedExchange()).isFalse();
        }
    }

    @Test
    void aMorselThatFailsInAPieceDoesNotFailTheOthers() {
        AtomicInteger checkpointCount = new AtomicInteger();
        try (StageExecution execution = createExecution(join)) {
            assertThatThrownBy(() -> runMorsel(execution, 0, () -> {
                        if (checkpointCount.incrementAndGet() == 6) {
                            throw new CancellationException("cancelled in a piece");
                        }
                    }))
                    .hasMessage("cancelled in a piece");

            TestRows.assertSameOrder(runMorsel(execution, 1, () -> {}), KEYS.rows());
        }
    }

    @Test
    void aMorselThatIsParkedInAPieceDoesNotStallTheOthers() throws Exception {
        AtomicInteger checkpointCount = new AtomicInteger();
        CountDownLatch parked = new CountDownLatch(1);
        CountDownLatch resumed = new CountDownLatch(1);
        try (StageExecution execution = createExecution(join);
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            Future<List<List<Value>>> parkedMorsel = threads.submit(() -> runMorsel(execution, 0, () -> {
                if (checkpointCount.incrementAndGet() == 6) {
                    parked.countDown();
                    Uninterruptibles.awaitUninterruptibly(resumed);
                }
            }));
            parked.await();
            try {
                TestRows.assertSameOrder(runMorsel(execution, 1, () -> {}), KEYS.rows());
            } finally {
                resumed.countDown();
            }
            TestRows.assertSameOrder(parkedMorsel.get(), KEYS.rows());
        }
    }

    @Test
    void failsEachMorselIfTheRowsExceedTheLimit() {
        Fragment fragment = stage.createFragment(join, new StageOutput.Single(), TestStage.AMPLE_MEMORY_BYTES);
        List<SharedInput> limited = fragment.sharedInputs().stream()
                .map(input -> input.withMaxSizeBytes(100_000))
                .toList();
        try (StageExecution execution =
                new StageExecution(new Fragment(join, limited, fragment.output(), fragment.taskMemoryBytes()))) {
            assertThatThrownBy(() -> runMorsel(execution, 0, () -> {}))
                    .hasMessageContaining("shared memory limit of 100000 bytes");
            assertThatThrownBy(() -> runMorsel(execution, 1, () -> {}))
                    .hasMessageContaining("shared memory limit of 100000 bytes");
        }
    }

    private StageExecution createExecution(PlanNode root) {
        return new StageExecution(stage.createFragment(root, new StageOutput.Single(), TestStage.AMPLE_MEMORY_BYTES));
    }

    private List<List<Value>> runMorsel(StageExecution execution, int taskIndex, Runnable yieldHook) {
        try (TestStage.Environment environment = stage.createEnvironment(taskIndex, yieldHook)) {
            return TestRows.read(execution.openMorsel(stage.getInputs(), environment));
        }
    }
}
