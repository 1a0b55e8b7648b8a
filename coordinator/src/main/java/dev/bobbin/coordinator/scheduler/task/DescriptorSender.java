package dev.bobbin.coordinator.scheduler.task;

import com.google.common.collect.Maps;
import dev.bobbin.control.SavedObjectColumns;
import dev.bobbin.control.StageDescriptor;
import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.spool.SavedObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one stage's descriptor once to each worker that runs its attempts, and afterwards only the inputs that have moved. */
final class DescriptorSender {
    /** Comparing the winners takes time for each input object, so it is rate-limited while a repair moves many objects. */
    private static final long MIN_REFRESH_INTERVAL_MILLIS = 2000;

    private static final int NO_DESCRIPTOR = -1;

    /** @param changeVersions for each winner, the {@code version} at which it last changed */
    private record InputStage(List<SavedObject> winners, int[] changeVersions) {}

    private final LeaderContext context;
    private final Query query;
    private final StageState stage;
    private final IntFunction<InlineCopies> copiesByStageId;
    private final Map<Integer, InputStage> inputs = new TreeMap<>();

    /** The workers that hold the stage, and the version of the inputs that each has. */
    private final Map<RemoteWorker, Integer> workerVersions = new LinkedHashMap<>();

    private byte @Nullable [] descriptor;
    private int version;
    private long locationVersion = -1;
    private long nextRefreshMillis = Long.MIN_VALUE;

    DescriptorSender(LeaderContext context, Query query, StageState stage, IntFunction<InlineCopies> copiesByStageId) {
        this.copiesByStageId = copiesByStageId;
        this.context = context;
        this.query = query;
        this.stage = stage;
    }

    /** Records that the worker holds the stage from an earlier connection or leader. */
    void addWorker(RemoteWorker worker) {
        workerVersions.putIfAbsent(worker, NO_DESCRIPTOR);
    }

    /** Makes the next attempt get the present replicas of the inputs, regardless of the refresh interval. */
    void expireLocations() {
        nextRefreshMillis = Long.MIN_VALUE;
    }

    /**
     * Sends the descriptor or the moved inputs that the worker lacks, and returns the size of the descriptor if that was
     * sent. The inputs must be saved.
     */
    long updateWorker(RemoteWorker worker) {
        refreshInputs();
        int workerVersion = Objects.requireNonNullElse(workerVersions.put(worker, version), NO_DESCRIPTOR);
        if (workerVersion == NO_DESCRIPTOR) {
            descriptor = Objects.requireNonNullElseGet(descriptor, this::encodeDescriptor);
            worker.send(new WorkerControlMessage.DefineStage(
                    context.getTerm(), query.getExecutionId(), stage.getId(), descriptor));
            return descriptor.length;
        }
        if (workerVersion < version) {
            inputs.values().forEach(input -> sendMovedObjects(worker, input, workerVersion));
        }
        return 0;
    }

    void endStage() {
        workerVersions
                .keySet()
                .forEach(worker -> worker.send(
                        new WorkerControlMessage.EndStage(context.getTerm(), query.getExecutionId(), stage.getId())));
        workerVersions.clear();
        inputs.clear();
        descriptor = null;
        locationVersion = -1;
        expireLocations();
    }

    private void refreshInputs() {
        long nowMillis = context.getMillis();
        if (nowMillis < nextRefreshMillis || locationVersion == getInputLocationVersion()) {
            return;
        }
        nextRefreshMillis = nowMillis + MIN_REFRESH_INTERVAL_MILLIS;
        locationVersion = getInputLocationVersion();
        descriptor = null;
        version++;
        for (int stageId : stage.getPlan().inputStageIds()) {
            List<SavedObject> winners = query.getStage(stageId).getWinners();
            InputStage previous =
                    inputs.computeIfAbsent(stageId, _ -> new InputStage(winners, new int[winners.size()]));
            for (int index = 0; index < winners.size(); index++) {
                if (!winners.get(index).equals(previous.winners().get(index))) {
                    previous.changeVersions()[index] = version;
                }
            }
            inputs.put(stageId, new InputStage(winners, previous.changeVersions()));
        }
    }

    private void sendMovedObjects(RemoteWorker worker, InputStage input, int workerVersion) {
        List<SavedObject> moved = IntStream.range(0, input.winners().size())
                .filter(index -> input.changeVersions()[index] > workerVersion)
                .mapToObj(input.winners()::get)
                .toList();
        if (!moved.isEmpty()) {
            worker.send(new WorkerControlMessage.RelocateInputs(
                    context.getTerm(), query.getExecutionId(), stage.getId(), SavedObjectColumns.of(moved)));
        }
    }

    private long getInputLocationVersion() {
        return stage.getPlan().inputStageIds().stream()
                .mapToLong(stageId -> query.getStage(stageId).getLocationVersion())
                .sum();
    }

    private byte[] encodeDescriptor() {
        Map<Integer, SavedObjectColumns> columns = new TreeMap<>();
        inputs.forEach((stageId, input) -> columns.put(stageId, SavedObjectColumns.of(input.winners())));
        return RecordCodec.encode(new StageDescriptor(
                stage.getPlan().fragment(),
                query.getOrigin().session(),
                columns,
                Maps.toMap(
                        inputs.keySet(),
                        stageId -> copiesByStageId
                                .apply(stageId)
                                .getCopies(Math.clamp(
                                        context.getState().getKnownWorkers().size(), 1, stage.getMorselCount())))));
    }
}
