package dev.bobbin.coordinator.scheduler.task;

import com.google.common.collect.Comparators;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.spool.SavedObject;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A random sample of a query's unstarted morsels, each of which runs as a task before the others. The first morsels of a stage read adjacent input, so their
 * output says nothing certain about the rest.
 */
final class OutputSample {
    /** The other morsels keep their {@link TaskOrder}. */
    private static final int MAX_MORSEL_COUNT = 256;

    /** Sorting by an exponential {@code key} draws each next morsel with a probability that is proportional to its {@code weight}. */
    private record Draw(StageRun stage, int morselIndex, double weight, double key) {
        TaskRun getTask() {
            return stage.getTask(morselIndex);
        }
    }

    private final List<Draw> draws;
    private final double totalWeight;
    private final List<TaskRun> otherTasks;

    /**
     * @param unstartedTasks the tasks to draw from
     * @param otherTasks the other tasks whose output is needed at the same time
     */
    OutputSample(List<TaskRun> unstartedTasks, List<TaskRun> otherTasks, RandomGenerator random) {
        this.otherTasks = otherTasks;
        List<Draw> candidates = unstartedTasks.stream()
                .flatMap(task -> IntStream.range(task.getIndex(), task.getEnd()).mapToObj(index -> {
                    double weight = estimateOutputBytes(task.getStage().getState(), index);
                    return new Draw(task.getStage(), index, weight, random.nextExponential() / weight);
                }))
                .toList();
        totalWeight = candidates.stream().mapToDouble(Draw::weight).sum();
        draws = candidates.stream().collect(Comparators.least(MAX_MORSEL_COUNT, Comparator.comparingDouble(Draw::key)));
        for (Draw draw : draws) {
            draw.stage().divideAt(draw.morselIndex());
            draw.stage().divideAt(draw.morselIndex() + 1);
        }
    }

    Optional<TaskRun> findNextTask() {
        return draws.stream()
                .map(Draw::getTask)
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
            SavedObject output = draw.getTask().getState().firstOutput();
            if (output == null || hypothesis.isRejected()) {
                break;
            }
            hypothesis.addDraw(output.sizeBytes(), draw.weight());
        }
        return hypothesis.isRejected();
    }

    private static double estimateOutputBytes(StageState stage, int morselIndex) {
        return 1
                + (double) stage.estimateOutputBytes()
                        * (stage.sumInputSizesBytes(morselIndex, morselIndex + 1) + 1)
                        / (stage.getInputSizeBytes() + stage.getMorselCount());
    }
}
