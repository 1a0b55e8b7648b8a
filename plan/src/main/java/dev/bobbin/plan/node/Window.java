package dev.bobbin.plan.node;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the input columns followed by one column for each call.
 *
 * @param rankLimit if present, the only call is row_number, rank or dense_rank, and rows whose value exceeds it are dropped
 * @param hotPartitions the partitions that the table sample shows to be large; only stage planning reads them
 * @param scattered whether a morsel before the exchange is expected to see about one row of each partition
 */
public record Window(
        PlanNode input,
        List<Integer> partitionKeys,
        List<SortKey> orderKeys,
        List<WindowCall> calls,
        @Nullable Long rankLimit,
        List<HotPartition> hotPartitions,
        boolean scattered)
        implements UnaryNode {
    /**
     * One value of the partition keys.
     *
     * @param fraction its part of the input rows, of which it has about {@code rowCount}
     * @param quantiles evenly spaced rows of the partition, with the columns of {@link #getKeyColumns}
     */
    public record HotPartition(double fraction, double rowCount, List<List<Value>> quantiles) {}

    public Window(
            PlanNode input,
            List<Integer> partitionKeys,
            List<SortKey> orderKeys,
            List<WindowCall> calls,
            @Nullable Long rankLimit) {
        this(input, partitionKeys, orderKeys, calls, rankLimit, List.of(), false);
    }

    public Window withoutHotPartitions() {
        return new Window(input, partitionKeys, orderKeys, calls, rankLimit);
    }

    @Override
    public List<Type> getOutputTypes() {
        return Stream.concat(input.getOutputTypes().stream(), calls.stream().map(WindowCall::resultType))
                .toList();
    }

    @Override
    public Window withInput(PlanNode newInput) {
        return new Window(newInput, partitionKeys, orderKeys, calls, rankLimit, hotPartitions, scattered);
    }

    /** Returns the partition columns followed by the order columns. */
    public List<Integer> getKeyColumns() {
        return Stream.concat(partitionKeys.stream(), orderKeys.stream().map(SortKey::column))
                .toList();
    }

    /** Returns the number of rows that the rank limit keeps at most, if that is known. */
    public @Nullable Long findRowLimit() {
        return rankLimit != null && partitionKeys.isEmpty() && calls.getFirst().getKind() == WindowCall.Kind.POSITION
                ? rankLimit
                : null;
    }
}
