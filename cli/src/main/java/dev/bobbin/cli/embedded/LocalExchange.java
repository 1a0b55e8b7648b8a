package dev.bobbin.cli.embedded;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.bobbin.core.codec.BlockSource;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.Stage;
import dev.bobbin.planner.adaptive.SavedStages;
import dev.bobbin.worker.output.OutputBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The saved stages of one query, in memory. */
final class LocalExchange implements SavedStages {
    record TaskOutput(int partitionCount, List<OutputBlock> blocks) {}

    private record BlockAddress(int producer, int blockIndex) {}

    private final Map<Integer, List<TaskOutput>> stages = new HashMap<>();

    /** Each stage's blocks by partition, so that a task's work does not grow with the blocks of other tasks. */
    private final Map<Integer, NavigableMap<Integer, List<BlockAddress>>> indexes = new HashMap<>();

    void save(int stageId, List<TaskOutput> outputs) {
        stages.put(stageId, outputs);
        NavigableMap<Integer, List<BlockAddress>> index = new TreeMap<>();
        for (int producer = 0; producer < outputs.size(); producer++) {
            List<OutputBlock> blocks = outputs.get(producer).blocks();
            for (int block = 0; block < blocks.size(); block++) {
                index.computeIfAbsent(blocks.get(block).partition(), _ -> new ArrayList<>())
                        .add(new BlockAddress(producer, block));
            }
        }
        indexes.put(stageId, index);
    }

    void retainOnly(List<Integer> stageIds) {
        stages.keySet().retainAll(stageIds);
        indexes.keySet().retainAll(stageIds);
    }

    int computeChecksum(int stageId) {
        Hasher hasher = Hashing.crc32c().newHasher();
        for (TaskOutput output : getOutputs(stageId)) {
            hasher.putInt(output.blocks().size());
            output.blocks()
                    .forEach(block -> hasher.putInt(block.partition())
                            .putBytes(block.data().duplicate()));
        }
        return hasher.hash().asInt();
    }

    private List<TaskOutput> getOutputs(int stageId) {
        return Objects.requireNonNull(stages.get(stageId), "The stage is not saved or was released");
    }

    @Override
    public long[] getTaskRowCounts(int stageId) {
        return getOutputs(stageId).stream()
                .mapToLong(output -> output.blocks().stream()
                        .mapToLong(OutputBlock::rowCount)
                        .sum())
                .toArray();
    }

    @Override
    public long[] getTaskSizesBytes(int stageId) {
        return getOutputs(stageId).stream()
                .mapToLong(output -> output.blocks().stream()
                        .mapToLong(block -> block.data().remaining())
                        .sum())
                .toArray();
    }

    @Override
    public long[] getPartitionSizesBytes(int stageId) {
        return sumPartitionSizes(getOutputs(stageId));
    }

    @Override
    public List<long[]> getGroupedPartitionSizesBytes(int stageId, int groupSize) {
        return Lists.partition(getOutputs(stageId), groupSize).stream()
                .map(LocalExchange::sumPartitionSizes)
                .toList();
    }

    private static long[] sumPartitionSizes(List<TaskOutput> outputs) {
        long[] sizes = new long[outputs.getFirst().partitionCount()];
        outputs.forEach(output -> output.blocks()
                .forEach(block -> sizes[block.partition()] += block.data().remaining()));
        return sizes;
    }

    BatchSource open(ExchangeRead read, ExchangeSlice slice, int rotation) {
        List<TaskOutput> outputs = getOutputs(read.stageId());
        int producerCount = slice.producerEnd() - slice.producerStart();
        Iterator<OutputBlock> blocks = Objects.requireNonNull(indexes.get(read.stageId()))
                .subMap(slice.partitionStart(), slice.partitionEnd())
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(address ->
                        address.producer() >= slice.producerStart() && address.producer() < slice.producerEnd())
                .sorted(Comparator.<BlockAddress>comparingInt(address ->
                                Math.floorMod(address.producer() - slice.producerStart() - rotation, producerCount))
                        .thenComparingInt(BlockAddress::blockIndex))
                .map(address -> outputs.get(address.producer()).blocks().get(address.blockIndex()))
                .iterator();
        return new BlockSource(read.savedTypes(), read.outputColumns()) {
            @Override
            protected @Nullable ByteBuffer nextBlock() {
                return blocks.hasNext() ? blocks.next().data().duplicate() : null;
            }

            @Override
            public void close() {}
        };
    }

    /** Returns the rows of a stage that has one partition, in task order. */
    List<List<Value>> readRows(Stage stage) {
        List<Type> types = stage.fragment().root().getOutputTypes();
        List<List<Value>> rows = new ArrayList<>();
        try (BatchSource source = open(
                new ExchangeRead(
                        0,
                        stage.id(),
                        types,
                        IntStream.range(0, types.size()).boxed().toList()),
                new ExchangeSlice(0, 1, 0, stage.tasks().size()),
                0)) {
            for (Batch batch = source.next(); batch != null; batch = source.next()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    int index = row;
                    rows.add(Stream.of(batch.columns())
                            .map(column -> column.getValue(index))
                            .toList());
                }
            }
        }
        return rows;
    }
}
