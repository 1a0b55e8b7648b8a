package dev.bobbin.planner.adaptive;

import com.google.common.primitives.Doubles;
import dev.bobbin.plan.stage.PlanningLimits;

/**
 * Chooses the tasks of a stage. A block is what one task writes for one partition, so the product of both counts
 * decides the sizes of frames, spool reads and indexes. {@code journal/stage-shapes.md} has the measurements.
 */
record StageShapes(PlanningLimits limits, StageSettings settings) {
    /** The part of a task's memory for its saved input, which grows when it is decoded. */
    private static final double SAVED_INPUT_MEMORY_FRACTION = 0.25;

    static final double MIN_FRAME_BYTES = 4 << 10;
    private static final double TARGET_BLOCK_BYTES = 160 << 10;

    /** An exchange never has more blocks, unless the session sets its partition count. */
    static final long MAX_BLOCK_COUNT = 1 << 26;

    /** On a busy network, the slowest task of a wave takes up to this many times the median. */
    private static final int EQUAL_WAVE_COUNT = 4;

    /** A wave is halved only while its tasks keep this many times their fixed work. */
    private static final double MIN_TAIL_TO_FIXED_WORK_RATIO = 4;

    /** The least work of a task in a wave after the first. */
    private static final double MIN_TAIL_TASK_WORK = 200_000;

    /**
     * Replaces {@link #MIN_TAIL_TASK_WORK} for a short scan whose output has at most {@link #MAX_REDUCED_ROW_FRACTION} of
     * its work in rows, or is filtered.
     */
    private static final double MIN_REDUCING_TAIL_TASK_WORK = 900_000;

    private static final double MAX_REDUCED_ROW_FRACTION = 0.05;

    /** The fixed cost of a longer scan's tasks does not matter. */
    private static final double MAX_SHORT_SCAN_WORK_PER_THREAD = 20_000_000;

    /** The block budget never leaves a stage fewer waves than this, so that they can taper. */
    private static final int MIN_BUDGETED_WAVE_COUNT = 3;

    /** One more wave halves the last tasks. A stage always gets it if it then has at most this many blocks. */
    static final long MAX_EXTRA_WAVE_BLOCK_COUNT = MAX_BLOCK_COUNT / 2;

    private static final int MAX_WAVE_COUNT = 10;

    /** A stage on a small cluster may have this many tasks, however many waves that makes. */
    private static final int MIN_TASK_BUDGET = 512;

    /** The task budget if the session sets {@code max_task_input_size}. */
    static final int MAX_TASK_COUNT = 100_000;

    /**
     * A long stage is planned so that this many times the threads can share it equally. A plan that followed the live workers instead would
     * let a fault change the result ({@code journal/machine-churn.md}).
     */
    static final int GROWTH_FACTOR = 4;

    /** A stage with less work for each thread ends before a worker can start. */
    private static final double MIN_LONG_STAGE_THREAD_WORK = 20_000_000;

    /** A task of a long stage has at most one part in this many of a thread's share. It is a multiple of {@link #GROWTH_FACTOR}. */
    static final int LONG_EQUAL_WAVE_COUNT = 8;

    /** About 30 s of one thread. */
    private static final double MAX_TASK_WORK = 100_000_000;

    /** {@link #MAX_TASK_WORK} asks for about this many tasks at most, since the work may be overestimated. */
    private static final double MAX_TASK_COUNT_FOR_WORK = 16_384;

    /** From this work for each thread, a stage's tail costs more than blocks below {@link #TARGET_BLOCK_BYTES} do. */
    private static final double MIN_SMALL_BLOCK_THREAD_WORK = 8_000_000;

    /** Such a stage gets further waves only while its mean block has this size. */
    static final double MIN_SMALL_BLOCK_BYTES = 2 * MIN_FRAME_BYTES;

    /** It may have this many blocks of any size, as when it aggregates or filters nearly all rows. */
    private static final double NEGLIGIBLE_BLOCK_COUNT = 1 << 20;

    /** The work of one spool request, for the worker, the spool node and the network. */
    private static final long REQUEST_WORK = 1200;

    /** The work of finding and reading one producer's blocks for one task. */
    private static final long OBJECT_READ_WORK = 20;

    /** The work of a block apart from its rows: its headers, its index entry, and the start of its encoding and decoding. */
    private static final double BLOCK_WORK = 60;

    /** Returns the sizes of the tasks for {@code work}, of which one task may get at most {@code maxTaskFraction}. */
    TaskWaves planWaves(double work, TaskBudget budget, double maxTaskFraction) {
        return planWaves(work, budget, maxTaskFraction, EQUAL_WAVE_COUNT, MIN_TAIL_TASK_WORK);
    }

    /** Like {@link #planWaves}. A scan that drops most rows hardly uses the network, so its tasks vary less and can be fewer. */
    TaskWaves planScanWaves(Estimate output, TaskBudget budget, double maxTaskFraction) {
        double work = output.work();
        boolean dropsMostRows = output.filtered() || output.rowCount() <= MAX_REDUCED_ROW_FRACTION * work;
        return dropsMostRows && work <= MAX_SHORT_SCAN_WORK_PER_THREAD * budget.threadCount()
                ? planWaves(work, budget, maxTaskFraction, 1, MIN_REDUCING_TAIL_TASK_WORK)
                : planWaves(work, budget, maxTaskFraction);
    }

    /**
     * With n equal waves, a thread spends n times {@code fixedWork}, and idles for about one task at the stage's end. The sum
     * is lowest if n is the square root of its work divided by {@code fixedWork}.
     */
    private static TaskWaves planWaves(
            double work, TaskBudget budget, double maxTaskFraction, int equalWaveCount, double minTailTaskWork) {
        double minTaskWork = Math.max(CostModel.MIN_TASK_WORK, budget.fixedWork() / 2);
        int waveSize = Math.clamp(
                (long) Math.ceil(Math.max(Math.floor(work / minTaskWork), 1 / maxTaskFraction)),
                1,
                budget.threadCount());
        double threadWork = Math.max(1, work / waveSize);
        double waveCount = threadWork < MIN_LONG_STAGE_THREAD_WORK
                ? equalWaveCount
                : getLongEqualWaveCount(threadWork, waveSize, maxTaskFraction);
        return TaskWaves.taper(
                waveSize,
                (int) Math.min(waveCount, Math.sqrt(threadWork / budget.fixedWork())),
                budget.maxTaskCount() / waveSize,
                Math.max(minTailTaskWork, MIN_TAIL_TO_FIXED_WORK_RATIO * budget.fixedWork()) / threadWork,
                maxTaskFraction * waveSize);
    }

    /** Returns the work of a task's requests for the blocks of {@code producerCount} producers, apart from their rows. */
    long estimateFixedReadWork(int producerCount) {
        return Math.min(producerCount, limits.workerCount()) * REQUEST_WORK + producerCount * OBJECT_READ_WORK;
    }

    /** Returns the budget of a stage whose output has {@code partitionCount} partitions. */
    TaskBudget getTaskBudget(Estimate output, int partitionCount, int threadCount) {
        double taskBlockCount = Math.min(partitionCount, output.rowCount() / threadCount);
        return new TaskBudget(threadCount, getMaxTaskCount(output, partitionCount), taskBlockCount * BLOCK_WORK);
    }

    StageShapes withoutSizeLimits() {
        return new StageShapes(
                new PlanningLimits(limits.width(), limits.workerCount(), Long.MAX_VALUE, limits.sharedMemoryBytes()),
                new StageSettings(Long.MAX_VALUE, false, settings.hashPartitionCount(), settings.joinDistribution()));
    }

    /** Returns the most tasks for a stage whose input can be divided at will, and whose output has {@code partitionCount} partitions. */
    private int getMaxTaskCount(Estimate output, int partitionCount) {
        if (settings.hasExplicitTaskSize()) {
            return MAX_TASK_COUNT;
        }
        double blockBudget = Math.min(MAX_BLOCK_COUNT, CostModel.estimateSavedBytes(output) / TARGET_BLOCK_BYTES);
        int minWaveCount = Math.clamp(
                MAX_EXTRA_WAVE_BLOCK_COUNT / partitionCount / limits.width(),
                MIN_BUDGETED_WAVE_COUNT,
                MIN_BUDGETED_WAVE_COUNT + 1);
        int waveCount = new PartitionCounts(limits, settings).isForParallelism(partitionCount, output.rowCount())
                ? MAX_WAVE_COUNT
                : Math.clamp((long) (blockBudget / partitionCount / limits.width()), minWaveCount, MAX_WAVE_COUNT);
        return Math.max(
                MIN_TASK_BUDGET, Math.max(waveCount, getLongWaveBudget(output, partitionCount)) * limits.width());
    }

    /** Returns the waves that a long stage needs, as far as its blocks allow, or 0 for a short one. */
    private int getLongWaveBudget(Estimate output, int partitionCount) {
        double threadWork = output.work() / limits.width();
        double maxBlockCount =
                Math.min(MAX_EXTRA_WAVE_BLOCK_COUNT, CostModel.estimateSavedBytes(output) / MIN_SMALL_BLOCK_BYTES);
        return threadWork < MIN_SMALL_BLOCK_THREAD_WORK
                ? 0
                : (int) Math.min(
                        getLongEqualWaveCount(threadWork, limits.width(), 1) + TaskWaves.MIN_HALVING_COUNT,
                        Math.max(NEGLIGIBLE_BLOCK_COUNT, maxBlockCount) / partitionCount / limits.width());
    }

    private static double getLongEqualWaveCount(double threadWork, int waveSize, double maxTaskFraction) {
        double forWork = Math.min(threadWork / MAX_TASK_WORK, MAX_TASK_COUNT_FOR_WORK / waveSize);
        return GROWTH_FACTOR
                * Math.ceil(
                        Doubles.max(LONG_EQUAL_WAVE_COUNT, forWork, 1 / (maxTaskFraction * waveSize)) / GROWTH_FACTOR);
    }

    /** Returns the saved bytes that one task can hold in memory after decoding them. */
    long getMaxPartitionBytes() {
        return Math.clamp(
                (long) (limits.taskMemoryBytes() * SAVED_INPUT_MEMORY_FRACTION), 1, settings.maxTaskInputBytes());
    }
}
