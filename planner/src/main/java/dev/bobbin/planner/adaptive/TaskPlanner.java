package dev.bobbin.planner.adaptive;

import static com.google.common.base.Verify.verify;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.plan.stage.TaskInputs;
import dev.bobbin.planner.adaptive.RemainingPlan.PartitionRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Divides a pipeline's input among tasks. Every split and every saved frame is read exactly once. */
final class TaskPlanner {
    static final TaskInputs NO_INPUTS = new TaskInputs(Map.of(), Map.of(), 0);

    /** The rows of different branches differ in cost, so a union needs smaller tasks for the threads to finish together. */
    private static final int UNION_TASKS_PER_THREAD = 2;

    private static final double DOMINANT_BRANCH_FRACTION = 0.95;

    private final StageShapes shapes;
    private final StageSizes sizes;

    TaskPlanner(StageShapes shapes, StageSizes sizes) {
        this.shapes = shapes;
        this.sizes = sizes;
    }

    /** Returns at least one task, for {@code threadCount} threads. */
    List<TaskInputs> planTasks(Pipeline pipeline, int threadCount) {
        return planTasks(pipeline, shapes.getTaskBudget(pipeline.estimate(), 1, threadCount));
    }

    /** Returns the morsels of a stage that writes a table. */
    List<TaskInputs> planWriterTasks(Pipeline pipeline) {
        return planTasks(pipeline, shapes.getWriterBudget());
    }

    List<TaskInputs> planTasks(Pipeline pipeline, TaskBudget budget) {
        List<TaskInputs> tasks = switch (pipeline.source()) {
            case TaskSource.OneTask one -> List.of(one.inputs());
            case TaskSource.Assigned assigned -> assigned.tasks();
            case TaskSource.Splits splits -> planSplitTasks(splits, pipeline.estimate(), budget);
            case TaskSource.Producers(int inputId, int stageId) ->
                planProducerTasks(inputId, stageId, pipeline, budget);
            case TaskSource.SomePartitions(int inputId, int stageId, PartitionRange range)
            when range.divisible() -> planProducerTasks(inputId, stageId, pipeline, budget);
            case TaskSource.SomePartitions some -> planRangeTasks(some, planPartitionWaves(pipeline, budget));
            case TaskSource.Partitions partitions -> {
                TaskWaves waves = planPartitionWaves(pipeline, budget);
                yield waves.getTaskCount() == 1
                        ? List.of(readAll(partitions))
                        : new PartitionTaskPlanner(partitions.inputs(), sizes, shapes.limits()).planTasks(waves);
            }
            case TaskSource.Branches union -> planBranchTasks(union, budget);
            case TaskSource.Buckets buckets -> planBucketTasks(buckets, planPartitionWaves(pipeline, budget));
            case TaskSource.Grid grid -> planGridTasks(grid, budget.threadCount());
        };
        // The parts of a compound source have been verified.
        if (!(pipeline.source() instanceof TaskSource.Branches || pipeline.source() instanceof TaskSource.Grid)) {
            verifyCoverage(readAll(pipeline.source()), tasks);
        }
        return tasks.isEmpty() ? List.of(NO_INPUTS) : tasks;
    }

    private List<TaskInputs> planBranchTasks(TaskSource.Branches union, TaskBudget budget) {
        double work = union.branches().stream()
                .mapToDouble(branch -> branch.estimate().work() + 1)
                .sum();
        double largestWork = union.branches().stream()
                .mapToDouble(branch -> branch.estimate().work())
                .max()
                .orElse(0);
        int waveSize =
                budget.threadCount() * (largestWork > DOMINANT_BRANCH_FRACTION * work ? 1 : UNION_TASKS_PER_THREAD);
        return union.branches().stream()
                .flatMap(branch -> {
                    double fraction = (branch.estimate().work() + 1) / work;
                    return planTasks(
                            branch,
                            new TaskBudget(
                                    (int) Math.ceil(waveSize * fraction),
                                    (int) Math.ceil(budget.maxTaskCount() * fraction),
                                    budget.fixedWork()))
                            .stream();
                })
                .sorted(Comparator.comparingLong(TaskInputs::estimatedSizeBytes).reversed())
                .toList();
    }

    /** The tasks read the fewest rows if the parts of both inputs have the same size. */
    private List<TaskInputs> planGridTasks(TaskSource.Grid grid, int threadCount) {
        double sizeRatio = grid.right().estimate().work()
                / Math.max(1, grid.left().estimate().work());
        List<TaskInputs> rightParts = grid.splitsRight()
                ? planGridParts(
                        grid.right(), Math.clamp(Math.round(Math.sqrt(threadCount * sizeRatio)), 1, threadCount))
                : List.of(readAll(grid.right().source()));
        return planGridParts(grid.left(), Math.max(1, threadCount / rightParts.size())).stream()
                .flatMap(leftPart -> rightParts.stream().map(rightPart -> merge(List.of(leftPart, rightPart))))
                .toList();
    }

    /** Ignores the size limits of tasks, since each further part reads the other input again. */
    private List<TaskInputs> planGridParts(Pipeline input, int partCount) {
        return new TaskPlanner(shapes.withoutSizeLimits(), sizes).planEqualTasks(input, partCount);
    }

    /** Returns {@code taskCount} morsels, or as many as the input and the size limits require. */
    List<TaskInputs> planEqualTasks(Pipeline input, int taskCount) {
        return planTasks(
                input.withRoot(input.root(), input.estimate().withWork(taskCount * CostModel.MIN_TASK_WORK)),
                shapes.getTaskBudget(input.estimate(), 1, taskCount));
    }

    /** Checks that the tasks read each split once, and as many bytes as there are, apart from replicated ones. */
    private static void verifyCoverage(TaskInputs all, List<TaskInputs> tasks) {
        Map<Integer, List<Split>> assignedSplits = new TreeMap<>();
        Map<Integer, Set<ExchangeSlice>> assignedSlices = new TreeMap<>();
        for (TaskInputs task : tasks) {
            task.splits()
                    .forEach((inputId, splits) -> assignedSplits
                            .computeIfAbsent(inputId, _ -> new ArrayList<>())
                            .addAll(splits));
            task.slices()
                    .forEach((inputId, slice) -> assignedSlices
                            .computeIfAbsent(inputId, _ -> new HashSet<>())
                            .add(slice));
        }
        all.splits().forEach((inputId, splits) -> {
            List<Split> assigned = assignedSplits.getOrDefault(inputId, List.of());
            verify(
                    assigned.size() == splits.size() && new HashSet<>(assigned).containsAll(splits),
                    "Tasks do not cover the splits of input %s",
                    inputId);
        });
        all.slices()
                .forEach((inputId, slice) -> verify(
                        assignedSlices.getOrDefault(inputId, Set.of()).stream()
                                        .mapToDouble(TaskPlanner::countBytes)
                                        .sum()
                                == countBytes(slice),
                        "Tasks do not cover the slices of input %s",
                        inputId));
    }

    /** A bucket is a power-of-two fraction of a partition, so the result is exact in floating point. */
    private static double countBytes(ExchangeSlice slice) {
        ExchangeSlice.Buckets buckets = slice.buckets();
        return slice.sizeBytes() * (buckets == null ? 1 : buckets.fraction());
    }

    /** Returns the inputs of one task that reads all of {@code source}. */
    TaskInputs readAll(TaskSource source) {
        return switch (source) {
            case TaskSource.OneTask one -> one.inputs();
            case TaskSource.Assigned assigned -> assigned.all();
            case TaskSource.Splits splits -> readSplits(splits.inputId(), splits.splits());
            case TaskSource.Producers producers -> readStage(producers.inputId(), producers.stageId());
            case TaskSource.Partitions partitions ->
                merge(partitions.inputs().stream()
                        .map(input -> readStage(input.inputId(), input.stageId()))
                        .toList());
            case TaskSource.SomePartitions(int inputId, int stageId, PartitionRange range) ->
                readSlice(
                        inputId,
                        StageSizes.createSlice(
                                sizes.savedStages().getPartitionSizesBytes(stageId), range.start(), range.end()));
            case TaskSource.Buckets buckets ->
                merge(buckets.scans().stream().map(this::readAll).toList());
            case TaskSource.Grid grid ->
                merge(List.of(
                        readAll(grid.left().source()), readAll(grid.right().source())));
            case TaskSource.Branches union ->
                merge(union.branches().stream()
                        .map(branch -> readAll(branch.source()))
                        .toList());
        };
    }

    static TaskInputs merge(List<TaskInputs> parts) {
        Map<Integer, List<Split>> splits = new TreeMap<>();
        Map<Integer, ExchangeSlice> slices = new TreeMap<>();
        parts.forEach(part -> splits.putAll(part.splits()));
        parts.forEach(part -> slices.putAll(part.slices()));
        return new TaskInputs(
                splits,
                slices,
                parts.stream().mapToLong(TaskInputs::estimatedSizeBytes).sum());
    }

    static TaskInputs readSlice(int inputId, ExchangeSlice slice) {
        return new TaskInputs(Map.of(), Map.of(inputId, slice), slice.sizeBytes());
    }

    private TaskInputs readStage(int inputId, int stageId) {
        return readSlice(inputId, sizes.getWholeSlice(stageId));
    }

    private static TaskInputs readSplits(int inputId, List<Split> splits) {
        ThreadControl.yieldIfNeeded();
        return new TaskInputs(
                Map.of(inputId, List.copyOf(splits)),
                Map.of(),
                splits.stream().mapToLong(Split::readSizeBytes).sum());
    }

    private List<TaskInputs> planSplitTasks(TaskSource.Splits source, Estimate output, TaskBudget budget) {
        long[] splitSizes = source.splits().stream().mapToLong(Split::sizeBytes).toArray();
        long payloadBytes = CostModel.sumPayloadBytes(source.splits());
        return StageShapes.planWaves(
                        output.work(),
                        budget,
                        Math.min(
                                getMaxTaskFraction(Arrays.stream(splitSizes).sum()),
                                CostModel.MAX_TASK_PAYLOAD_BYTES / payloadBytes))
                .assignUnits(splitSizes)
                .stream()
                .map(range -> readSplits(source.inputId(), source.splits().subList(range.start(), range.end())))
                .toList();
    }

    private static List<TaskInputs> planBucketTasks(TaskSource.Buckets source, TaskWaves waves) {
        SortedMap<Integer, List<Split>> allSplits = TaskSource.Buckets.groupSplits(
                source.scans().stream().flatMap(scan -> scan.splits().stream()).toList());
        List<Integer> bucketIndexes = List.copyOf(allSplits.keySet());
        List<TaskWaves.Range> ranges = waves.assignUnits(allSplits.values().stream()
                .mapToLong(splits -> splits.stream().mapToLong(Split::sizeBytes).sum())
                .toArray());
        List<TaskInputs> tasks = new ArrayList<>(Collections.nCopies(ranges.size(), NO_INPUTS));
        for (TaskSource.Splits scan : source.scans()) {
            SortedMap<Integer, List<Split>> splitsByBucket = TaskSource.Buckets.groupSplits(scan.splits());
            for (int task = 0; task < ranges.size(); task++) {
                List<Split> splits = bucketIndexes
                        .subList(ranges.get(task).start(), ranges.get(task).end())
                        .stream()
                        .flatMap(index -> splitsByBucket.getOrDefault(index, List.of()).stream())
                        .toList();
                tasks.set(task, merge(List.of(tasks.get(task), readSplits(scan.inputId(), splits))));
            }
        }
        return tasks;
    }

    private double getMaxTaskFraction(long totalBytes) {
        return (double) shapes.settings().maxTaskInputBytes() / totalBytes;
    }

    private List<TaskInputs> planProducerTasks(int inputId, int stageId, Pipeline pipeline, TaskBudget budget) {
        TaskInputs all = readAll(pipeline.source());
        ExchangeSlice slice = Objects.requireNonNull(all.slices().get(inputId));
        TaskWaves waves =
                StageShapes.planWaves(pipeline.estimate().work(), budget, getMaxTaskFraction(slice.sizeBytes()));
        return new SliceDivider(sizes, stageId)
                .divideSlice(slice, waves).stream()
                        .map(part -> readSlice(inputId, part))
                        .toList();
    }

    private TaskWaves planPartitionWaves(Pipeline pipeline, TaskBudget budget) {
        return StageShapes.planWaves(
                pipeline.estimate().work(),
                budget.withoutTaskLimit(),
                (double) shapes.getMaxPartitionBytes()
                        / readAll(pipeline.source()).estimatedSizeBytes());
    }

    private List<TaskInputs> planRangeTasks(TaskSource.SomePartitions source, TaskWaves waves) {
        return new PartitionTaskPlanner(
                        List.of(new TaskSource.PartitionedInput(source.inputId(), source.stageId(), false)),
                        sizes,
                        shapes.limits())
                .planTasks(waves, source.range().start(), source.range().end());
    }
}
