package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Sort;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.TableWrite;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.plan.stage.TaskInputs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the tasks of a table write. A task writes a file for each table partition that it has rows of, so this decides
 * the sizes of the files. {@code journal/write-distribution.md} has the measurements.
 */
record WriteDistributor(Distributor distributor, StepBuilder step, TableWrite write) {
    /** Fine enough that a hash partition seldom holds several table partitions. */
    private static final int MIN_PARTITION_BITS = 10;
    /** A sample shows a few frequent values reliably, but not many. */
    private static final int MAX_UNSHUFFLED_PARTITION_COUNT = 16;

    Distribution distribute() {
        return distributor.distributeInput(
                write,
                List.of(),
                input -> write.estimatedPartitionCount() < 2 ? writeOnePartition(input) : writePartitioned(input));
    }

    /** The tasks that compute the rows write them, unless each would write only a few. */
    private Distribution writeOnePartition(Pipeline input) {
        Estimate estimate = input.estimate();
        int width = step.getCosts().limits().width();
        double sizeBytes = estimateSizeBytes(input);
        List<TaskInputs> tasks = step.getTaskPlanner().planWriterTasks(input);
        if (tasks.size() == 1 || fillsFiles(sizeBytes, tasks)) {
            return addWriter(input, input.root(), tasks);
        }
        if (!(input.root() instanceof ExchangeRead) && estimate.work() > 2 * estimate.rowCount()) {
            // Fewer tasks would slow the computation. The few rows are saved instead, and merged by their exact sizes.
            return new Deferred(write.withInput(step.addStage(input, new StageOutput.Single())));
        }
        int threadCount = Math.clamp((long) (sizeBytes / WriterTaskPlanner.getMinFileBytes(step.getCosts())), 1, width);
        return addWriter(input, input.root(), step.getTaskPlanner().planEqualTasks(input, threadCount));
    }

    private Distribution writePartitioned(Pipeline input) {
        if (step.getCosts().fitsOneTask(input.estimate())) {
            return addWriter(
                    input, sortRows(input.root()), List.of(step.getTaskPlanner().readAll(input.source())));
        }
        if (input.root() instanceof ExchangeRead read && input.partitioning().hasKeys(write.partitionColumns())) {
            WriterTaskPlanner planner = new WriterTaskPlanner(step.getCosts(), step.getSizes(), read);
            return addWriter(input, planner.hasManyPartitionsPerTask() ? sortRows(read) : read, planner.planTasks());
        }
        List<TaskInputs> tasks = step.getTaskPlanner().planWriterTasks(input);
        if (write.estimatedPartitionCount() <= MAX_UNSHUFFLED_PARTITION_COUNT
                && fillsFiles(estimateSizeBytes(input), tasks)) {
            return addWriter(input, input.root(), tasks);
        }
        int partitionBits =
                Math.max(MIN_PARTITION_BITS, step.getPartitionCounts().getPartitionBits(input.estimate()));
        return new Deferred(write.withInput(
                step.addStage(input, new StageOutput.Hash(write.partitionColumns(), partitionBits, false, 0))));
    }

    private double estimateSizeBytes(Pipeline input) {
        return input.source() instanceof TaskSource.Producers saved && input.root() instanceof ExchangeRead
                ? (double) step.getSizes().getSizeBytes(saved.stageId())
                : CostModel.estimateSavedBytes(input.estimate());
    }

    /** Returns whether the files are large enough on average if each task writes one for every table partition. */
    private boolean fillsFiles(double sizeBytes, List<TaskInputs> tasks) {
        return sizeBytes
                >= write.estimatedPartitionCount() * tasks.size() * WriterTaskPlanner.getMinFileBytes(step.getCosts());
    }

    /** A writer can then complete each file before it opens the next. */
    private PlanNode sortRows(PlanNode rows) {
        Map<Integer, SortKey> keys = new LinkedHashMap<>();
        write.partitionColumns().forEach(column -> keys.put(column, new SortKey(column, true, false)));
        write.sortKeys().forEach(key -> keys.putIfAbsent(key.column(), key));
        Sort sort = new Sort(rows, List.copyOf(keys.values()), null);
        return rows instanceof Sort sorted && sorted.keys().equals(sort.keys()) ? rows : sort;
    }

    private Pipeline addWriter(Pipeline input, PlanNode rows, List<TaskInputs> tasks) {
        return new Pipeline(
                write.withInput(write.sortKeys().isEmpty() ? rows : sortRows(rows)),
                new TaskSource.Assigned(step.getTaskPlanner().readAll(input.source()), tasks),
                Partitioning.NONE,
                input.estimate().withRowCount(tasks.size()));
    }
}
