package dev.bobbin.coordinator.scheduler.task;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;
import dev.bobbin.coordinator.scheduler.worker.SlotClass;
import dev.bobbin.coordinator.scheduler.worker.WorkerPool;
import dev.bobbin.coordinator.state.StageState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Steers the tasks of one stage to the workers that are likely to have cached their splits, by rendezvous hashing. It only breaks ties:
 * no task waits for a worker, and no worker idles for a task.
 */
final class CacheAffinity {
    /** A larger scan is unlikely to be repeated while it is cached. */
    private static final long MAX_INPUT_BYTES_PER_WORKER = 16L << 30;

    private static final int CANDIDATES_PER_WORKER = 8;
    private static final int MAX_CANDIDATE_COUNT = 512;

    /** A task overtakes only one of similar size, so that the large tasks still start first. */
    private static final double MIN_SIZE_RATIO = 0.75;

    /** Consecutive morsels form about this many ranges for each worker. A range has one key, and no task spans two. */
    private static final int RANGES_PER_WORKER = 4;

    private final int rangeLength;
    private final int[] rangeKeys;

    /** The active worker with the highest score, when the task was first considered. */
    private final Map<TaskRun, String> preferredWorkerIds = new HashMap<>();

    CacheAffinity(StageState stage, int workerCount) {
        int[] keys = stage.getInputSizeBytes() <= MAX_INPUT_BYTES_PER_WORKER * workerCount
                ? stage.getPlan().morselAffinityKeys()
                : new int[0];
        long maxTaskLength =
                stage.getPlan().maxTaskInputBytes() / Math.max(1, stage.getInputSizeBytes() / stage.getMorselCount());
        rangeLength =
                Math.clamp(maxTaskLength, 1, Math.max(1, keys.length / RANGES_PER_WORKER / Math.max(1, workerCount)));
        rangeKeys = Lists.partition(Ints.asList(keys), rangeLength).stream()
                .mapToInt(Collections::min)
                .toArray();
    }

    /** Returns the index of the first morsel of each range. */
    IntStream streamBoundaries() {
        return IntStream.range(0, rangeKeys.length).map(range -> range * rangeLength);
    }

    Optional<RemoteWorker> findFreeWorker(
            TaskRun task, WorkerPool workers, SlotClass slotClass, Predicate<RemoteWorker> acceptable) {
        return rangeKeys.length > 0
                ? workers.findFreeWorker(slotClass, acceptable, createScorer(task))
                : workers.findFreeWorker(slotClass, acceptable);
    }

    /** Returns a task near the head of {@code queue} that prefers the least loaded free worker. */
    Optional<TaskRun> findPreferringTask(Set<TaskRun> queue, WorkerPool workers, SlotClass slotClass) {
        RemoteWorker free = rangeKeys.length == 0 || queue.isEmpty()
                ? null
                : workers.findFreeWorker(slotClass, _ -> true).orElse(null);
        if (free == null) {
            return Optional.empty();
        }
        double minSizeBytes =
                MIN_SIZE_RATIO * getFirstMorselBytes(queue.iterator().next());
        int candidateCount = Math.min(
                MAX_CANDIDATE_COUNT, CANDIDATES_PER_WORKER * workers.getActive().size());
        for (TaskRun task : Iterables.limit(queue, candidateCount)) {
            if (getFirstMorselBytes(task) >= minSizeBytes
                    && getPreferredWorkerId(task, workers).equals(free.getId())
                    && task.needsAttempt()) {
                return Optional.of(task);
            }
        }
        return Optional.empty();
    }

    private static long getFirstMorselBytes(TaskRun task) {
        return task.getStage().getState().getPlan().morselSizesBytes()[task.getIndex()];
    }

    private String getPreferredWorkerId(TaskRun task, WorkerPool workers) {
        return preferredWorkerIds.computeIfAbsent(
                task,
                _ -> Collections.max(workers.getActive(), Comparator.comparingInt(createScorer(task)))
                        .getId());
    }

    private ToIntFunction<RemoteWorker> createScorer(TaskRun task) {
        long key = rangeKeys[task.getIndex() / rangeLength];
        return worker -> Hashing.murmur3_32_fixed()
                .hashLong((key << Integer.SIZE) + worker.getId().hashCode())
                .asInt();
    }
}
