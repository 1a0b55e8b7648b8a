package dev.bobbin.planner.adaptive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The columns by which a pipeline's rows are divided among its morsels.
 *
 * @param keys for each hash key in order, the output columns that equal it; empty if the rows are in no known partitions
 * @param hashed whether the morsels read all partitions of hash exchanges, so that another input can be partitioned alike
 * @param nullsSpread whether rows with a null key may be in any partition
 */
record Partitioning(List<BitSet> keys, boolean hashed, boolean nullsSpread) {
    static final Partitioning NONE = new Partitioning(List.of(), false, false);

    static Partitioning of(List<Integer> columns, boolean hashed, boolean nullsSpread) {
        return new Partitioning(
                columns.stream()
                        .map(column -> {
                            BitSet key = new BitSet();
                            key.set(column);
                            return key;
                        })
                        .toList(),
                hashed,
                nullsSpread);
    }

    /** Returns a column for each hash key. */
    List<Integer> getColumns() {
        return keys.stream().map(key -> key.nextSetBit(0)).toList();
    }

    /** Returns whether rows that are not distinct in {@code columns} are in one partition. */
    boolean groups(List<Integer> columns) {
        return !nullsSpread && findKeyIndexes(columns).isPresent();
    }

    /** Returns, for each hash key, the index of a member of {@code columns} that equals it. */
    Optional<List<Integer>> findKeyIndexes(List<Integer> columns) {
        List<Integer> indexes = new ArrayList<>();
        for (BitSet key : keys) {
            IntStream.range(0, columns.size())
                    .filter(index -> key.get(columns.get(index)))
                    .findFirst()
                    .ifPresent(indexes::add);
        }
        return keys.isEmpty() || indexes.size() < keys.size() ? Optional.empty() : Optional.of(indexes);
    }

    /** Returns whether the hash keys are exactly {@code columns}, in order. */
    boolean hasKeys(List<Integer> columns) {
        return hashed
                && columns.size() == keys.size()
                && IntStream.range(0, keys.size())
                        .allMatch(index -> keys.get(index).get(columns.get(index)));
    }

    /** Returns the partitioning of an output whose column {@code i} is the input column {@code sources.get(i)}, or -1. */
    Partitioning project(List<Integer> sources) {
        List<BitSet> projected = new ArrayList<>();
        for (BitSet key : keys) {
            BitSet columns = new BitSet();
            IntStream.range(0, sources.size())
                    .filter(column -> sources.get(column) >= 0 && key.get(sources.get(column)))
                    .forEach(columns::set);
            if (columns.isEmpty()) {
                return NONE;
            }
            projected.add(columns);
        }
        return new Partitioning(projected, hashed, nullsSpread);
    }
}
