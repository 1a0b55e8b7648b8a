package dev.bobbin.execution.window;

import com.google.common.primitives.Ints;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.execution.buffer.RowBuffer;
import dev.bobbin.execution.filter.OptionalSelector;
import dev.bobbin.execution.hash.GroupTable;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.node.Window;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Applies a rank limit before an exchange. If the first rows show that most partitions are too small to lose rows, it only
 * drops rows of the frequent keys, without sorting.
 */
public final class RankFilterOperator {
    private static final int SAMPLE_ROW_COUNT = 1 << 16;
    private static final double MAX_KEPT_FRACTION = 0.4;

    /** The state of the filter for frequent keys fits in the cache. */
    private static final int MAX_CACHED_PREFIX_COUNT = 1 << 15;

    private RankFilterOperator() {}

    public static BatchSource open(Window window, BatchSource input, OperatorContext context) {
        return Sources.runAfter(Sources.defer(() -> sampleAndFilter(window, input, context)), input::close);
    }

    private static BatchSource sampleAndFilter(Window window, BatchSource input, OperatorContext context) {
        List<Type> types = window.input().getOutputTypes();
        int[] keyColumns = Ints.toArray(window.partitionKeys());
        long maxSampleBytes = context.getAvailableBytes() / 4;
        GroupTable partitions =
                new GroupTable(window.partitionKeys().stream().map(types::get).toList(), maxSampleBytes);
        RowBuffer sample = new RowBuffer(types, context);
        int[] partitionIds = new int[0];
        Batch batch = input.next();
        for (;
                batch != null && sample.getRowCount() < SAMPLE_ROW_COUNT && sample.getMemoryBytes() <= maxSampleBytes;
                batch = input.next()) {
            partitionIds = Buffers.ensureLength(partitionIds, batch.rowCount());
            partitions.getOrAddIds(batch.selectColumns(keyColumns), partitionIds);
            sample.append(batch);
        }
        long keptRowCount = partitions.getGroupCount() * Objects.requireNonNull(window.rankLimit());
        boolean dropsFewRows = keptRowCount > MAX_KEPT_FRACTION * sample.getRowCount();
        List<BatchSource> parts =
                List.of(sample.readAndDelete(), batch == null ? Sources.empty() : Sources.prepend(batch, input));
        BatchSource rows = Sources.concatenate(parts.size(), parts::get);
        if (dropsFewRows) {
            return WindowOperator.prefilter(
                    window,
                    rows,
                    context,
                    share -> new OptionalSelector(new RankPrefilter(window, MAX_CACHED_PREFIX_COUNT, share)));
        }
        int[] inputColumns = IntStream.range(0, types.size()).toArray();
        return Sources.transform(
                new WindowOperator(window, context).open(rows), ranked -> ranked.selectColumns(inputColumns));
    }
}
