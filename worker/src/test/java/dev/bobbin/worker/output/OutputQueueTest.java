package dev.bobbin.worker.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.bobbin.plan.node.Values;
import dev.bobbin.plan.stage.Fragment;
import dev.bobbin.plan.stage.StageOutput;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Interleaves the blocks of a task's morsels at random on one thread, with random memory and early ends. */
class OutputQueueTest {
    private static final int PARTITION_BITS = 2;
    private static final Fragment FRAGMENT = new Fragment(
            new Values(List.of(), List.of()),
            List.of(),
            new StageOutput.Hash(List.of(0), PARTITION_BITS, false, 0),
            1 << 20);

    @TempDir
    Path directory;

    private record WrittenBlock(int partition, int rowCount, ByteBuffer data) {}

    @Test
    void blocksDependOnlyOnTheSavedMorsels() {
        int shortenedCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<List<OutputBlock>> morsels = Stream.generate(() -> createBlocks(random))
                    .limit(1 + random.nextInt(8))
                    .toList();
            List<WrittenBlock> blocks = new ArrayList<>();

            int savedCount = writeTask(morsels, random, true, blocks);

            List<List<OutputBlock>> saved = morsels.subList(0, savedCount);
            List<WrittenBlock> recomputed = new ArrayList<>();
            assertThat(writeTask(saved, random, false, recomputed)).isEqualTo(savedCount);
            assertThat(blocks).as("seed %d", seed).isEqualTo(recomputed);
            List<WrittenBlock> expected = saved.stream()
                    .flatMap(List::stream)
                    .map(block -> new WrittenBlock(block.partition(), block.rowCount(), block.data()))
                    .toList();
            for (int partition = 0; partition < 1 << PARTITION_BITS; partition++) {
                assertThat(concatenate(blocks, partition))
                        .as("seed %d", seed)
                        .isEqualTo(concatenate(expected, partition));
            }
            shortenedCount += savedCount < morsels.size() ? 1 : 0;
        }
        assertThat(shortenedCount).isGreaterThan(10);
    }

    @Test
    void smallMorselsShareOneBlockForEachPartition() {
        List<OutputBlock> morsel =
                List.of(new OutputBlock(0, 1, ByteBuffer.allocate(10)), new OutputBlock(3, 2, ByteBuffer.allocate(10)));
        List<WrittenBlock> blocks = new ArrayList<>();

        var _ = writeTask(Collections.nCopies(50, morsel), new SplittableRandom(0), false, blocks);

        assertThat(blocks)
                .extracting(WrittenBlock::partition, WrittenBlock::rowCount)
                .containsExactly(tuple(0, 50), tuple(3, 100));
    }

    /** The morsels start in reverse order, so that the later ones take the memory. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void morselsWithoutDiskSpaceWaitForEarlierOnesAndWriteTheSameBlocks() {
        for (int seed = 0; seed < 40; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<List<OutputBlock>> morsels =
                    Stream.generate(() -> createBlocks(random)).limit(6).toList();
            OutputQueue queue = new OutputQueue(
                    FRAGMENT, morsels.size(), new OutputMemory(1L << random.nextInt(20)), () -> directory, _ -> false);
            List<WrittenBlock> blocks = new ArrayList<>();

            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int offset :
                        IntStream.range(0, morsels.size()).boxed().toList().reversed()) {
                    executor.execute(() -> {
                        BlockSink sink = queue.openMorsel(offset, CompletableFuture::join);
                        morsels.get(offset)
                                .forEach(block -> sink.accept(
                                        block.partition(),
                                        block.rowCount(),
                                        block.data().duplicate()));
                        sink.flush();
                        queue.finishMorsel(offset);
                    });
                }
                RunWriter writer = createWriter(blocks);
                do {
                    queue.awaitRun().join();
                } while (queue.writeRun(writer));
            }

            assertThat(directory).isEmptyDirectory();
            List<WrittenBlock> expected = new ArrayList<>();
            var _ = writeTask(morsels, random, false, expected);
            assertThat(blocks).as("seed %d", seed).isEqualTo(expected);
        }
    }

    /** Returns the number of morsels that were saved. */
    private int writeTask(
            List<List<OutputBlock>> morsels, SplittableRandom random, boolean shortens, List<WrittenBlock> blocks) {
        long memoryBytes = 1L << random.nextInt(12, 24);
        OutputMemory memory = new OutputMemory(memoryBytes);
        RunWriter writer = createWriter(blocks);
        int morselCount = morsels.size();
        OutputQueue queue = new OutputQueue(FRAGMENT, morselCount, memory, () -> directory, _ -> true);
        Map<Integer, BlockSink> sinks = new HashMap<>();
        int[] nextBlockIndexes = new int[morselCount];
        for (boolean hasMoreRuns = true; hasMoreRuns; ) {
            int offset = random.nextInt(morsels.size());
            BlockSink sink = sinks.computeIfAbsent(
                    offset,
                    _ -> queue.openMorsel(
                            offset, _ -> assertThat(queue.writeRun(writer)).isTrue()));
            int blockIndex = offset < morselCount ? nextBlockIndexes[offset]++ : Integer.MAX_VALUE;
            if (blockIndex < morsels.get(offset).size()) {
                OutputBlock block = morsels.get(offset).get(blockIndex);
                sink.accept(block.partition(), block.rowCount(), block.data().duplicate());
            } else if (blockIndex == morsels.get(offset).size()) {
                sink.flush();
                queue.finishMorsel(offset);
            }
            if (shortens && random.nextInt(60) == 0) {
                morselCount = queue.shorten(random.nextInt(morselCount));
            }
            hasMoreRuns = random.nextInt(4) > 0 || queue.writeRun(writer);
        }
        queue.close();
        queue.deleteSpillFile();
        assertThat(memory.tryReserve(memoryBytes)).as("all memory is free").isTrue();
        return morselCount;
    }

    private static RunWriter createWriter(List<WrittenBlock> blocks) {
        return new RunWriter(FRAGMENT.output(), (partition, parts) -> {
            ByteBuffer data = ByteBuffer.allocate(OutputBlock.sumSizeBytes(parts));
            parts.forEach(part -> data.put(part.data()));
            blocks.add(new WrittenBlock(
                    partition, parts.stream().mapToInt(OutputBlock::rowCount).sum(), data.flip()));
        });
    }

    private static List<OutputBlock> createBlocks(SplittableRandom random) {
        return Stream.generate(() -> {
                    byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(4, 20))];
                    random.nextBytes(bytes);
                    return new OutputBlock(
                            random.nextInt(1 << PARTITION_BITS), 1 + random.nextInt(100), ByteBuffer.wrap(bytes));
                })
                .limit(random.nextInt(15))
                .toList();
    }

    private static WrittenBlock concatenate(List<WrittenBlock> blocks, int partition) {
        List<WrittenBlock> selected =
                blocks.stream().filter(block -> block.partition() == partition).toList();
        ByteBuffer data = ByteBuffer.allocate(
                selected.stream().mapToInt(block -> block.data().remaining()).sum());
        selected.forEach(block -> data.put(block.data().duplicate()));
        return new WrittenBlock(
                partition, selected.stream().mapToInt(WrittenBlock::rowCount).sum(), data.flip());
    }
}
