package dev.bobbin.spool.node;

import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replicas by query and attempt, so that the end of a query costs time only for its own replicas. */
final class ReplicaTable<R extends ReplicaCatalog.Replica> {
    private final Map<QueryId, Map<AttemptId, R>> replicasByQuery = new LinkedHashMap<>();
    private int size;

    int size() {
        return size;
    }

    @Nullable
    R get(AttemptId attemptId) {
        return getReplicas(attemptId.taskId().queryId()).get(attemptId);
    }

    boolean contains(AttemptId attemptId) {
        return get(attemptId) != null;
    }

    /** Returns the replica of the same attempt that {@code replica} replaces, if any. */
    @Nullable
    R put(R replica) {
        AttemptId attemptId = replica.getAttemptId();
        R replaced = replicasByQuery
                .computeIfAbsent(attemptId.taskId().queryId(), _ -> new LinkedHashMap<>())
                .put(attemptId, replica);
        size += replaced == null ? 1 : 0;
        return replaced;
    }

    @Nullable
    R remove(AttemptId attemptId) {
        QueryId queryId = attemptId.taskId().queryId();
        Map<AttemptId, R> replicas = getReplicas(queryId);
        if (!replicas.containsKey(attemptId)) {
            return null;
        }
        if (replicas.size() == 1) {
            replicasByQuery.remove(queryId);
        }
        size--;
        return replicas.remove(attemptId);
    }

    /** Removes {@code replica}, but not another replica of the same attempt, and returns whether it was present. */
    boolean removeExact(R replica) {
        return replica.equals(get(replica.getAttemptId())) && remove(replica.getAttemptId()) != null;
    }

    List<AttemptId> listAttemptIds() {
        return replicasByQuery.values().stream()
                .flatMap(replicas -> replicas.keySet().stream())
                .toList();
    }

    List<AttemptId> listAttemptIds(QueryId queryId) {
        return List.copyOf(getReplicas(queryId).keySet());
    }

    long sumBytes(QueryId queryId) {
        return getReplicas(queryId).values().stream()
                .mapToLong(ReplicaCatalog.Replica::getSizeBytes)
                .sum();
    }

    private Map<AttemptId, R> getReplicas(QueryId queryId) {
        return replicasByQuery.getOrDefault(queryId, Map.of());
    }
}
