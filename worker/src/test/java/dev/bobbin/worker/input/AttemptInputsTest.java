package dev.bobbin.worker.input;

import static dev.bobbin.worker.input.TestSpool.createAttemptId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.control.SavedObjectColumns;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.worker.input.AttemptInputs.MorselInputs;
import dev.bobbin.worker.output.OutputBlock;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of the objects has one block in each partition, which starts with its position in the stage's order. */
class AttemptInputsTest {
    private static final int OBJECT_COUNT = 4;
    private static final int PARTITION_COUNT = 16;
    private static final int BLOCK_BYTES = 1000;
    private static final int PARTITION_BYTES = OBJECT_COUNT * BLOCK_BYTES;
    private static final ExchangeRead READ = new ExchangeRead(0, 0, List.of(), List.of());

    private final Queue<Runnable> prefetchSteps = new ConcurrentLinkedQueue<>();
    private final List<Long> heldSizes = Collections.synchronizedList(new ArrayList<>(List.of(0L)));
    private TestSpool spool;
    private List<SavedObject> objects;
    private SavedInput input;
    private FetchPool pool = new FetchPool(1 << 30, heldSizes::add, prefetchSteps::add);

    @BeforeEach
    void writeStage(@TempDir Path directory) {
        spool = new TestSpool(directory);
        objects = IntStream.range(0, OBJECT_COUNT)
                .mapToObj(index -> spool.writeObject(
                        createAttemptId(0, index, 0),
                        PARTITION_COUNT,
                        IntStream.range(0, PARTITION_COUNT)
                                .mapToObj(partition -> new OutputBlock(
                                        partition,
                                        1,
                                        ByteBuffer.allocate(BLOCK_BYTES).putInt(0, partition * OBJECT_COUNT + index)))
                                .toList()))
                .toList();
        input = new SavedInput(SavedObjectColumns.of(objects), Map.of());
    }

    @AfterEach
    void stopSpool() {
        spool.close();
    }

    @Test
    void adjacentAndEqualSlicesShareOneFetchThatPrecedesTheirMorsels() {
        List<ExchangeSlice> slices =
                List.of(selectPartitions(2, 3), selectPartitions(3, 7), selectPartitions(3, 7), selectPartitions(7, 8));
        AttemptInputs attempt = startAttempt(READ, slices);
        runPrefetches();
        assertThat(heldSizes).containsExactly(0L, 6L * PARTITION_BYTES);

        IntStream.range(0, slices.size()).forEach(offset -> runMorsel(attempt, offset, slices.get(offset)));

        assertThat(heldSizes).containsExactly(0L, 6L * PARTITION_BYTES, 0L);
    }

    @Test
    void partsOfAPartitionShareOneFetch() {
        List<ExchangeSlice> slices = List.of(selectBytes(5, 1500, 2000), selectBytes(5, 2000, 3001));
        AttemptInputs attempt = startAttempt(READ, slices);

        IntStream.range(0, slices.size()).forEach(offset -> runMorsel(attempt, offset, slices.get(offset)));

        assertThat(heldSizes).containsExactly(0L, 1501L, 0L);
    }

    @Test
    void inputOfALimitAndSliceAboveTheCapacityAreStreamed() {
        pool = new FetchPool(10 * PARTITION_BYTES, heldSizes::add, prefetchSteps::add);
        ExchangeSlice large = selectPartitions(0, 10);
        AttemptInputs limited = startAttempt(new Limit(READ, 0, 1), List.of(selectBytes(0, 0, 10)));
        AttemptInputs oversized = startAttempt(READ, List.of(large, large));
        runPrefetches();

        runMorsel(limited, 0, selectBytes(0, 0, 10));
        runMorsel(oversized, 0, large);

        assertThat(heldSizes).containsExactly(0L);
    }

    @Test
    void runningMorselEvictsAPrefetchAndWaitsForAPinnedFetch() {
        pool = new FetchPool(10 * PARTITION_BYTES, heldSizes::add, prefetchSteps::add);
        ExchangeSlice first = selectPartitions(0, 8);
        ExchangeSlice second = selectPartitions(8, 15);
        AttemptInputs queued = startAttempt(READ, List.of(first, first));
        AttemptInputs retry = startAttempt(READ, List.of(second, second));
        runPrefetches();

        CompletableFuture<Void> waiting = new CompletableFuture<>();
        CompletableFuture<Void> delayedMorsel;
        try (MorselInputs running = retry.openMorsel(0, TestSpool::await)) {
            assertBlocks(running, second);
            delayedMorsel = CompletableFuture.runAsync(
                    () -> {
                        try (MorselInputs delayed = queued.openMorsel(0, future -> {
                            waiting.complete(null);
                            TestSpool.await(future);
                        })) {
                            assertBlocks(delayed, first);
                        }
                    },
                    runnable -> Thread.ofPlatform().start(runnable));
            waiting.join();
            assertThat(heldSizes).containsExactly(0L, first.sizeBytes(), 0L, second.sizeBytes());
        }
        delayedMorsel.join();
        queued.dropMorsels(1);
        retry.dropMorsels(1);

        assertThat(heldSizes.getLast()).isZero();
    }

    @Test
    void droppedMorselKeepsItsInputWhileItReads() {
        ExchangeSlice slice = selectPartitions(0, 2);
        AttemptInputs attempt = startAttempt(READ, List.of(slice, selectPartitions(9, 10)));
        runPrefetches();

        try (MorselInputs morsel = attempt.openMorsel(0, TestSpool::await)) {
            attempt.dropMorsels(0);
            assertThat(heldSizes.getLast()).isEqualTo(slice.sizeBytes());
            assertBlocks(morsel, slice);
        }

        assertThat(heldSizes.getLast()).isZero();
    }

    @Test
    void failedPrefetchIsRepeatedOnDemand() {
        input.setWinners(SavedObjectColumns.of(
                objects.stream().map(object -> object.withReplicas(List.of())).toList()));
        AttemptInputs attempt = startAttempt(READ, List.of(selectPartitions(0, 2)));
        runPrefetches();
        input.setWinners(SavedObjectColumns.of(objects));

        runMorsel(attempt, 0, selectPartitions(0, 2));

        assertThat(heldSizes).containsExactly(0L, 2L * PARTITION_BYTES, 0L, 2L * PARTITION_BYTES, 0L);
    }

    @Test
    void concurrentAttemptsStayWithinTheCapacityAndFreeAllMemory() {
        long capacityBytes = 12 * PARTITION_BYTES;
        pool = new FetchPool(capacityBytes, heldSizes::add, ForkJoinPool.commonPool());
        Random random = new Random(1);
        List<CompletableFuture<Void>> morsels = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(6)) {
            for (int round = 0; round < 100; round++) {
                List<ExchangeSlice> slices = new ArrayList<>();
                for (int start = random.nextInt(8), end; start < PARTITION_COUNT; start = end) {
                    end = Math.min(PARTITION_COUNT, start + 1 + random.nextInt(random.nextBoolean() ? 1 : 12));
                    slices.addAll(Collections.nCopies(1 + random.nextInt(3), selectPartitions(start, end)));
                }
                AttemptInputs attempt = startAttempt(READ, slices);
                int keptCount = random.nextInt(slices.size() + 1);
                IntStream.range(0, keptCount)
                        .forEach(offset -> morsels.add(CompletableFuture.runAsync(
                                () -> runMorsel(attempt, offset, slices.get(offset)), threads)));
                morsels.add(CompletableFuture.runAsync(() -> attempt.dropMorsels(keptCount), threads));
            }
            morsels.forEach(CompletableFuture::join);
        }
        ForkJoinPool.commonPool().awaitQuiescence(1, TimeUnit.MINUTES);

        assertThat(Collections.max(heldSizes)).isBetween(capacityBytes / 2, capacityBytes);
        assertThat(heldSizes.getLast()).isZero();
    }

    private static ExchangeSlice selectPartitions(int start, int end) {
        return new ExchangeSlice(start, end, (long) (end - start) * PARTITION_BYTES);
    }

    private static ExchangeSlice selectBytes(int partition, int start, int end) {
        return new ExchangeSlice(partition, partition + 1, end - start, new ExchangeSlice.Offsets(start, end), null);
    }

    private AttemptInputs startAttempt(PlanNode root, List<ExchangeSlice> slices) {
        AttemptInputs attempt = new AttemptInputs(
                pool,
                new AttemptInputs.Source(
                        root,
                        _ -> input,
                        slices.stream().map(slice -> Map.of(0, slice)).toList()),
                spool::getClient);
        attempt.startPrefetch();
        return attempt;
    }

    private void runPrefetches() {
        for (Runnable step = prefetchSteps.poll(); step != null; step = prefetchSteps.poll()) {
            step.run();
        }
    }

    private static void runMorsel(AttemptInputs attempt, int offset, ExchangeSlice slice) {
        try (MorselInputs morsel = attempt.openMorsel(offset, TestSpool::await)) {
            assertBlocks(morsel, slice);
        }
    }

    private static void assertBlocks(MorselInputs morsel, ExchangeSlice slice) {
        List<Integer> positions = new ArrayList<>();
        long sizeBytes = 0;
        try (SliceBlocks blocks = morsel.openSlice(READ, slice)) {
            for (SliceBlocks.SliceBlock next = blocks.readBlock(); next != null; next = blocks.readBlock()) {
                positions.add(next.block().data().getInt(0));
                sizeBytes += next.getOverlapBytes(slice);
                assertThat(next.getOverlapBytes(slice)).isPositive();
            }
        }
        int first = slice.partitionStart() * OBJECT_COUNT
                + (int) slice.getStartOffset(slice.partitionStart()) / BLOCK_BYTES;
        assertThat(positions)
                .isEqualTo(
                        IntStream.range(first, first + positions.size()).boxed().toList());
        assertThat(sizeBytes).isEqualTo(slice.sizeBytes());
    }
}
