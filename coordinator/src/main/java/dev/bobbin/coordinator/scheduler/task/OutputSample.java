package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.spool.SavedObject;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * A random sample of a query's unstarted tasks, which run before the others. The first tasks of a stage read adjacent input, so their
 * output says nothing certain about the rest.
 */
final class OutputSample {
    /** The other tasks keep their {@link TaskOrder}. */
    private static final int MAX_TASK_COUNT = 256;

    /** Sorting by an exponential {@code key} draws each next task with a probability that is proportional to its {@code weight}. */
    private record Draw(TaskRun task, double weight, double key) {}

    private final List<Draw> draws;
    private final double totalWeight;
    private final List<TaskRun> otherTasks;

    /**
     * @param unstartedTasks the tasks to draw from
     * @param otherTasks the other tasks whose output is needed at the same time
     */
    OutputSample(List<TaskRun> unstartedTasks, List<TaskRun> otherTasks, RandomGenerator random) {
        this.otherTasks = otherTasks;
        totalWeight = unstartedTasks.stream()
                .mapToDouble(OutputSample::estimateOutputBytes)
                .sum();
        draws = unstartedTasks.stream()
                .map(task ->
                        new Draw(task, estimateOutputBytes(task), random.nextExponential() / estimateOutputBytes(task)))
                .sorted(Comparator.comparingDouble(Draw::key))
                .limit(MAX_TASK_COUNT)
                .toList();
    }

    Optional<TaskRun> findNextTask() {
        return draws.stream()
                .map(Draw::task)
                .filter(task -> task.getStage().getQueue(TaskQueue.NEW).contains(task)
                        && task.getStage().isRunnable()
                        && task.needsAttempt())
                .findFirst();
    }

    /** Returns whether the sample shows that one replica of all tasks' output is larger than {@code limitBytes}. */
    boolean exceeds(long limitBytes) {
        long otherBytes = otherTasks.stream()
                .map(task -> task.getState().firstOutput())
                .filter(Objects::nonNull)
                .mapToLong(SavedObject::sizeBytes)
                .sum();
        SumHypothesis hypothesis = new SumHypothesis(limitBytes - otherBytes, totalWeight);
        for (Draw draw : draws) {
            // Skipping an unsaved task would favor those that end quickly.
            SavedObject output = draw.task().getState().firstOutput();
            if (output == null || hypothesis.isRejected()) {
                break;
            }
            hypothesis.addDraw(output.sizeBytes(), draw.weight());
        }
        return hypothesis.isRejected();
    }

    private static double estimateOutputBytes(TaskRun task) {
        StageState stage = task.getStage().getState();
        return 1
                + (double) stage.estimateOutputBytes()
                        * (task.getInputSizeBytes() + 1)
                        / (stage.getInputSizeBytes() + stage.getTaskCount());
    }
}
