package dev.bobbin.worker;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.task.SpillSpace;
import dev.bobbin.execution.task.TaskEnvironment;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.plan.stage.TaskInputs;
import dev.bobbin.plan.stage.TextNotation;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.worker.input.ExchangeSource;
import dev.bobbin.worker.input.SliceReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Gives one attempt's operators their inputs and their share of the CPU. It holds a CPU permit until it is closed. */
final class AttemptEnvironment implements TaskEnvironment, AutoCloseable {
    private final WorkerContext context;
    private final Attempt attempt;
    private final TaskInputs inputs;
    private final FaultInjector.Faults faults;
    private final Map<Integer, Double> sliceProgress = new HashMap<>();
    private final SpillQuota.Account spillSpace;
    private final Runnable onSlotIdle;
    /** The scheduler whose permit the attempt holds. A demotion changes it at the next yield. */
    private CpuScheduler cpu;

    private int sharedWorkDepth;
    private long sliceStartNanos;

    /** {@code onSlotIdle} runs when another attempt may start, because this one waits for data. */
    AttemptEnvironment(
            WorkerContext context,
            Attempt attempt,
            TaskInputs inputs,
            FaultInjector.Faults faults,
            Runnable onSlotIdle) {
        this.onSlotIdle = onSlotIdle;
        spillSpace = context.spillQuota().openAccount(attempt.getId());
        this.context = context;
        this.attempt = attempt;
        this.inputs = inputs;
        this.faults = faults;
        acquireCpu();
    }

    @Override
    public TaskId getTaskId() {
        return attempt.getId().taskId();
    }

    @Override
    public Session getSession() {
        return attempt.getStage().getSession();
    }

    @Override
    public Catalogs getCatalogs() {
        return context.catalogs();
    }

    @Override
    public SpillSpace getSpillSpace() {
        return spillSpace;
    }

    @Override
    public BatchSource openExchange(ExchangeRead read, ExchangeSlice slice) {
        SliceReader reader = new SliceReader(
                attempt.getStage().getInput(read.stageId()),
                slice,
                attempt.getResources().spool(),
                this::await);
        boolean countsAsProgress =
                inputs.splits().isEmpty() && slice.equals(inputs.slices().get(read.inputId()));
        return new ExchangeSource(read, reader, this, fraction -> {
            if (countsAsProgress) {
                recordSliceProgress(read.inputId(), fraction);
            }
        });
    }

    private void recordSliceProgress(int inputId, double fraction) {
        sliceProgress.put(inputId, fraction);
        double totalFraction =
                sliceProgress.values().stream().mapToDouble(Double::doubleValue).sum()
                        / inputs.slices().size();
        reportProgress(totalFraction);
    }

    @Override
    public void addFailureAction(Runnable action) {
        attempt.addFailureAction(action);
    }

    @Override
    public void reportProgress(double fraction) {
        attempt.setProgress(fraction);
        if (fraction >= faults.failureProgress()) {
            throw createInjectedFailure(attempt.getId(), "while reading its input");
        }
    }

    @Override
    public void recordScannedInput(long rowCount, long sizeBytes) {
        attempt.recordScannedInput(rowCount, sizeBytes);
    }

    @Override
    public void recordWrittenFiles(long sizeBytes) {
        attempt.recordWrittenFiles(sizeBytes);
    }

    @Override
    public void recordFile(Split split, Supplier<FileFingerprint> fingerprint) {
        attempt.getFiles().addFile(inputs, split, fingerprint.get());
    }

    @Override
    public void recordTextNotation(TextNotation form) {
        attempt.getStage().getTextNotations().add(form);
    }

    static BobbinException createInjectedFailure(AttemptId attemptId, String phase) {
        return new BobbinException(
                WorkerErrorCode.INJECTED_TASK_FAILURE,
                "Attempt %s failed %s because of %s"
                        .formatted(attemptId, phase, WorkerConfig.TASK_FAILURE_RATE.name()));
    }

    @Override
    public void yieldIfNeeded() {
        attempt.throwIfCancelled();
        long sliceNanos = System.nanoTime() - sliceStartNanos;
        boolean straggles = faults.straggles() && sharedWorkDepth == 0;
        long timeSliceNanos =
                straggles ? CpuScheduler.SHORT_TIME_SLICE_NANOS : cpu.getTimeSliceNanos(attempt.getPriority());
        if (attempt.recordYield()
                || sliceNanos >= timeSliceNanos
                || !cpu.equals(attempt.getResources().cpu())) {
            long delayNanos = straggles ? sliceNanos * (FaultInjector.STRAGGLER_SLOWDOWN - 1) : 0;
            var _ = runWithoutCpu(() -> delayNanos == 0
                    || attempt.waitFor(new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS)));
        }
    }

    /** An injected straggler slows its own attempt, not the others that wait for a shared input. */
    @Override
    public <T> T runSharedWork(Supplier<T> work) {
        sharedWorkDepth++;
        try {
            return work.get();
        } finally {
            sharedWorkDepth--;
        }
    }

    /** Throws if {@code sizeBytes} exceeds the stage's logged limit, which is the same on every worker. */
    void checkArraySize(long sizeBytes) {
        long limitBytes = attempt.getStage().getMaxArrayBytes();
        if (sizeBytes > limitBytes) {
            throw new BobbinException(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "The values of one column need %d bytes at once, which exceeds the limit of %d bytes"
                            .formatted(sizeBytes, limitBytes));
        }
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return future.isDone() ? attempt.waitFor(future) : runWithoutCpu(() -> attempt.waitForData(future, onSlotIdle));
    }

    @Override
    public <T> T awaitStorage(CompletableFuture<T> future) {
        return future.isDone()
                ? attempt.waitFor(future)
                : runWithoutCpu(() -> attempt.waitForStorage(future, onSlotIdle));
    }

    private <T> T runWithoutCpu(Supplier<T> wait) {
        attempt.releaseCpuPermit();
        try {
            return wait.get();
        } finally {
            acquireCpu();
        }
    }

    private void acquireCpu() {
        cpu = attempt.getResources().cpu();
        attempt.acquireCpuPermit(cpu);
        sliceStartNanos = System.nanoTime();
    }

    @Override
    public void close() throws IOException {
        attempt.releaseCpuPermit();
        spillSpace.close();
    }
}
