package dev.bobbin.connectors.iceberg.scan;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.bobbin.core.vector.Value;
import java.util.List;
import java.util.Set;

/** The keys of the equality delete files of one split. Their sets are merged once the separate lookups have cost as much as merging. */
final class DeletedKeys {
    private List<Set<List<Value>>> sets;
    private long remainingProbeCount;

    DeletedKeys(List<Set<List<Value>>> sets) {
        this.sets = sets;
        remainingProbeCount = sets.stream().mapToLong(Set::size).sum();
    }

    boolean contains(List<Value> key) {
        remainingProbeCount -= sets.size();
        if (remainingProbeCount < 0 && sets.size() > SplitPlanner.MAX_DELETE_COUNT) {
            sets = List.of(ImmutableSet.copyOf(Iterables.concat(sets)));
        }
        for (Set<List<Value>> set : sets) {
            if (set.contains(key)) {
                return true;
            }
        }
        return false;
    }
}
