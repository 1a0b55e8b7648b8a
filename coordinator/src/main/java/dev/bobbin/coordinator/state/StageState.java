package dev.bobbin.coordinator.state;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** The replicated state of one stage. */
public final class StageState {
    public enum Phase {
        /** The output must exist. Lost objects are recomputed, and missing replicas are repaired. */
        NEEDED,
        /** Every reader is saved. The objects stay until their space is needed, so that a reader can be recomputed alone. */
        CONSUMED,
        RELEASED
    }

    /** @param tasks empty if the query has ended and its attempt history was dropped */
    public record Snapshot(StagePlan plan, int taskCount, List<Task> tasks, Phase phase, StageTotals totals) {}

    private static final double MIN_REPRESENTATIVE_FRACTION = 0.05;

    /** After this many bytes of failures in a stage, the messages of further attempts are shortened. */
    private static final long MAX_COMPLETE_FAILURE_BYTES = 1 << 20;

    private static final int SHORT_MESSAGE_LENGTH = 256;

    private final long planBytes;
    private final int taskCount;
    private final long inputSizeBytes;
    private StagePlan plan;
    private List<Task> tasks;
    private Phase phase;
    private StageTotals totals;
    /** Has a node's ID once for each retained object that it holds. A tree takes no memory for the nodes of a released stage. */
    private final Multiset<String> replicaNodeIds = TreeMultiset.create();

    private int savedTaskCount;
    private long savedBytes;
    private long failureBytes;
    private long locationVersion;
    private long generationVersion;

    StageState(StagePlan plan) {
        int count = plan.taskInputs().size();
        this(new Snapshot(plan, count, Collections.nCopies(count, Task.NEW), Phase.NEEDED, StageTotals.ZERO));
    }

    StageState(Snapshot snapshot) {
        plan = snapshot.plan();
        taskCount = snapshot.taskCount();
        inputSizeBytes = Arrays.stream(plan.taskInputSizesBytes()).sum();
        tasks = new ArrayList<>(snapshot.tasks());
        phase = snapshot.phase();
        totals = snapshot.totals();
        tasks.forEach(task -> countWinner(task, 1));
        planBytes = HeapSizes.estimateStage(plan);
        failureBytes = tasks.stream()
                .flatMap(task -> task.attempts().stream())
                .mapToLong(attempt -> HeapSizes.estimateFailure(attempt.failure()))
                .sum();
    }

    public int getId() {
        return plan.id();
    }

    public StagePlan getPlan() {
        return plan;
    }

    public int getTaskCount() {
        return taskCount;
    }

    /** Returns the estimated input size of all tasks. It is undefined once the query has ended. */
    public long getInputSizeBytes() {
        return inputSizeBytes;
    }

    public Task getTask(int taskIndex) {
        return tasks.get(taskIndex);
    }

    public List<Task> getTasks() {
        return Collections.unmodifiableList(tasks);
    }

    public boolean isNeeded() {
        return phase == Phase.NEEDED;
    }

    public boolean isConsumed() {
        return phase == Phase.CONSUMED;
    }

    public boolean isSaved() {
        return savedTaskCount == taskCount;
    }

    public int getSavedTaskCount() {
        return savedTaskCount;
    }

    /** Returns the size of one replica of the present winners. */
    public long getSavedBytes() {
        return savedBytes;
    }

    /**
     * Returns the size of one replica of the whole output, extrapolated from the saved tasks. Until enough are saved to be
     * representative, it is at least the planner's estimate.
     */
    public long estimateOutputBytes() {
        // The largest tasks run first, so the fraction of tasks alone would understate the progress.
        double savedFraction = Math.max(
                (double) totals.completedTaskCount() / Math.max(1, taskCount),
                (double) totals.savedInputBytes() / Math.max(1, inputSizeBytes));
        long projectedBytes = savedFraction == 0 ? 0 : (long) (totals.outputBytes() / savedFraction);
        return savedFraction < MIN_REPRESENTATIVE_FRACTION
                ? Math.max(projectedBytes, plan.estimatedOutputBytes())
                : projectedBytes;
    }

    /** Returns whether {@link #estimateOutputBytes} is based only on saved output. */
    public boolean hasRepresentativeOutput() {
        return totals.completedTaskCount() >= Math.max(1, MIN_REPRESENTATIVE_FRACTION * taskCount);
    }

    public StageTotals getTotals() {
        return totals;
    }

    /** Returns a number that changes whenever a winner or one of its replicas does. */
    public long getLocationVersion() {
        return locationVersion;
    }

    /** Returns a number that changes whenever a task gets a new generation. */
    public long getGenerationVersion() {
        return generationVersion;
    }

    /** Returns the present winners in task order. */
    public List<SavedObject> getWinners() {
        return tasks.stream().map(Task::winner).filter(Objects::nonNull).toList();
    }

    /** Returns the winners and the absent winners. */
    public List<SavedObject> getRetainedObjects() {
        return tasks.stream()
                .flatMap(task -> task.findRetainedObject().stream())
                .toList();
    }

    /** Returns how many of {@link #getRetainedObjects} have a replica on the node. */
    public int countReplicas(String nodeId) {
        return replicaNodeIds.count(nodeId);
    }

    /** Returns the estimated heap of the plan and the tasks. It is undefined once the query has ended. */
    long getPlanBytes() {
        return planBytes;
    }

    /** Returns the estimated heap of the attempts' failures. It is undefined once the history is dropped. */
    long getFailureBytes() {
        return failureBytes;
    }

    void setTask(int taskIndex, Task task) {
        Task previous = tasks.set(taskIndex, task);
        countWinner(previous, -1);
        countWinner(task, 1);
        if (!Objects.equals(previous.winner(), task.winner())) {
            locationVersion++;
        }
        if (previous.generation() != task.generation()) {
            generationVersion++;
        }
    }

    void addAttempt(AttemptSummary attempt) {
        int taskIndex = attempt.attemptId().taskId().taskIndex();
        Task task = tasks.get(taskIndex);
        long inputBytes = plan.taskInputSizesBytes().length == 0 ? 0 : plan.taskInputSizesBytes()[taskIndex];
        totals = totals.add(attempt, task.firstOutput() != null, inputBytes);
        AttemptSummary kept =
                failureBytes < MAX_COMPLETE_FAILURE_BYTES ? attempt : attempt.truncateMessage(SHORT_MESSAGE_LENGTH);
        failureBytes += HeapSizes.estimateFailure(kept.failure());
        setTask(taskIndex, task.withAttempt(kept));
    }

    /** A stage that ceases to be needed starts a new generation of each unsaved task, so that its attempts cannot win. */
    void setNeeded(boolean needed) {
        if (needed) {
            phase = Phase.NEEDED;
        } else if (isNeeded()) {
            phase = Phase.CONSUMED;
            updateTasks(task -> task.isSaved() ? task : task.withNextGeneration());
        }
    }

    /** Starts a new generation of every task, so that no attempt so far can ever be read or win. */
    void release(EntryEffects effects) {
        if (phase != Phase.RELEASED) {
            phase = Phase.RELEASED;
            effects.releasedObjects().addAll(getRetainedObjects());
            updateTasks(task -> task.withoutObject().withNextGeneration());
        }
    }

    void resetLossCounts() {
        updateTasks(Task::withoutLosses);
    }

    /** Returns a released stage with the same description and totals, and without tasks. */
    StageState copyTotals() {
        return new StageState(
                new Snapshot(plan.withoutInputs(plan.description()), taskCount, List.of(), Phase.RELEASED, totals));
    }

    void dropInputs() {
        plan = plan.withoutInputs(plan.description());
    }

    /** Drops the description of a stage of an ended query, and its attempts unless it holds the result. */
    void dropHistory() {
        plan = plan.withoutInputs("");
        if (!isNeeded()) {
            tasks = new ArrayList<>();
            replicaNodeIds.clear();
        }
    }

    Snapshot createSnapshot() {
        return new Snapshot(plan, taskCount, List.copyOf(tasks), phase, totals);
    }

    private void updateTasks(UnaryOperator<Task> update) {
        for (int taskIndex = 0; taskIndex < tasks.size(); taskIndex++) {
            setTask(taskIndex, update.apply(tasks.get(taskIndex)));
        }
    }

    private void countWinner(Task task, int sign) {
        for (SpoolEndpoint replica :
                task.findRetainedObject().map(SavedObject::replicas).orElse(List.of())) {
            replicaNodeIds.setCount(replica.nodeId(), replicaNodeIds.count(replica.nodeId()) + sign);
        }
        SavedObject winner = task.winner();
        if (winner != null) {
            savedTaskCount += sign;
            savedBytes += sign * winner.sizeBytes();
        }
    }
}
