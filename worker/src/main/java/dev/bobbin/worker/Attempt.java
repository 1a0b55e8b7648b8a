package dev.bobbin.worker;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.sun.management.ThreadMXBean;
import dev.bobbin.control.AttemptPriority;
import dev.bobbin.control.AttemptProgress;
import dev.bobbin.control.AttemptStatistics;
import dev.bobbin.control.WorkerControlMessage.AttemptFailed;
import dev.bobbin.control.WorkerControlMessage.AttemptResult;
import dev.bobbin.control.WorkerControlMessage.AttemptSucceeded;
import dev.bobbin.control.WorkerControlMessage.StartAttempt;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.statistics.OperatorStatistics;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.stage.TaskInputs;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.client.ObjectUnavailableException;
import dev.bobbin.spool.client.ObjectWriter;
import dev.bobbin.worker.output.TaskRunner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of a task, from the worker's queue to its saved output. */
final class Attempt {
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final WorkerContext context;
    private final StartAttempt command;
    private final WorkerStage stage;
    private final AttemptFiles files;
    private final SpoolNodeRequest spoolNodeRequest = new SpoolNodeRequest();
    private final List<Runnable> failureActions = new ArrayList<>();
    private final Stopwatch blockedTime = Stopwatch.createUnstarted();
    private final AtomicReference<@Nullable CpuScheduler> permitSource = new AtomicReference<>();
    private volatile boolean cancelled;
    private volatile boolean evicted;
    private volatile boolean hasYielded;
    private volatile boolean lostPermit;
    private volatile boolean waitsForStorage;
    private volatile boolean sharesHeap;
    private volatile double progress;
    private volatile @Nullable Start start;
    // Only the heap guard's thread accesses the next two fields.
    private long sampledAllocationBytes;
    private long recentAllocationBytes;

    private final Stopwatch storageWaitTime = Stopwatch.createUnstarted();
    private final Stopwatch memoryWaitTime = Stopwatch.createUnstarted();
    private long syncMillis;
    private long scannedRowCount;
    private long scannedBytes;
    private long writtenFileBytes;
    private List<OperatorStatistics> operators = List.of();

    private record Start(Thread thread, long wallNanos, long cpuNanos, long allocatedBytes) {}

    Attempt(WorkerContext context, StartAttempt command, WorkerStage stage) {
        this.context = context;
        this.command = command;
        this.stage = stage;
        files = new AttemptFiles(stage.getSharedFiles());
    }

    AttemptId getId() {
        return command.attemptId();
    }

    SpoolNodeRequest getSpoolNodeRequest() {
        return spoolNodeRequest;
    }

    AttemptFiles getFiles() {
        return files;
    }

    WorkerStage getStage() {
        return stage;
    }

    TaskInputs decodeInputs() {
        return RecordCodec.decode(command.taskInputs(), TaskInputs.class);
    }

    boolean isRecovery() {
        return command.recovery();
    }

    AttemptPriority getPriority() {
        return stage.isDemoted(command.priority()) ? AttemptPriority.LONG : command.priority();
    }

    boolean isShort() {
        return getPriority() == AttemptPriority.SHORT;
    }

    AttemptResources getResources() {
        return isShort() ? context.shortResources() : context.longResources();
    }

    void addFailureAction(Runnable action) {
        failureActions.add(action);
    }

    void setProgress(double fraction) {
        progress = fraction;
    }

    void recordScannedInput(long rowCount, long sizeBytes) {
        scannedRowCount += rowCount;
        scannedBytes += sizeBytes;
    }

    void recordWrittenFiles(long sizeBytes) {
        writtenFileBytes += sizeBytes;
    }

    AttemptProgress getProgress() {
        Start current = start;
        if (current == null) {
            return new AttemptProgress(getId(), false, 0, 0, 0, 0);
        }
        long cpuNanos = THREADS.getThreadCpuTime(current.thread().threadId()) - current.cpuNanos();
        return new AttemptProgress(
                getId(),
                true,
                progress,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - current.wallNanos()),
                TimeUnit.NANOSECONDS.toMillis(cpuNanos),
                getBlockedMillis());
    }

    /** Stops the attempt at its next yield point. It does not interrupt, which would close channels that others share. */
    void cancel() {
        cancelled = true;
        wakeThread();
    }

    boolean isCancelled() {
        return cancelled;
    }

    void acquireCpuPermit(CpuScheduler cpu) {
        cpu.acquire(getPriority()).join();
        hasYielded = true;
        lostPermit = false;
        permitSource.set(cpu);
    }

    /** Records a yield point, and returns whether {@link #revokePermitUnlessYielded} has taken the permit. */
    boolean recordYield() {
        if (!hasYielded) {
            hasYielded = true;
        }
        return lostPermit;
    }

    /** Lets other attempts compute beside one that has reached no yield point since the previous call, as in a loop of a library. */
    void revokePermitUnlessYielded() {
        if (!hasYielded && permitSource.get() != null) {
            releaseCpuPermit();
            lostPermit = true;
        }
        hasYielded = false;
    }

    /** Releases the permit if the attempt holds one. The worker does so for a thread that is stuck. */
    void releaseCpuPermit() {
        CpuScheduler cpu = permitSource.getAndSet(null);
        if (cpu != null) {
            cpu.release();
        }
    }

    /** Fails the attempt at its next yield point, because the heap is nearly full. */
    void evict() {
        evicted = true;
        wakeThread();
    }

    /** Updates {@link #getRecentAllocationBytes()}, a sum that decays by a factor of 7/8 at each call. */
    void sampleAllocation() {
        long totalBytes = getAllocatedBytes();
        recentAllocationBytes = recentAllocationBytes / 8 * 7 + totalBytes - sampledAllocationBytes;
        sampledAllocationBytes = totalBytes;
    }

    long getAllocatedBytes() {
        Start current = start;
        return current == null
                ? 0
                : THREADS.getThreadAllocatedBytes(current.thread().threadId()) - current.allocatedBytes();
    }

    long getRecentAllocationBytes() {
        return recentAllocationBytes;
    }

    private void wakeThread() {
        Start current = start;
        if (current != null) {
            LockSupport.unpark(current.thread());
        }
    }

    /** Records that this attempt and {@code other} run at the same time. */
    void recordOverlap(Attempt other) {
        if (!getId().taskId().queryId().equals(other.getId().taskId().queryId())) {
            sharesHeap = true;
            other.sharesHeap = true;
        }
    }

    private WorkerErrorCode getOutOfMemoryCode() {
        return sharesHeap ? WorkerErrorCode.WORKER_MEMORY_CONTENTION : WorkerErrorCode.WORKER_OUT_OF_MEMORY;
    }

    void throwIfCancelled() {
        if (cancelled) {
            throw new CancellationException("Attempt " + getId() + " was cancelled");
        }
        if (evicted) {
            throw new BobbinException(
                    getOutOfMemoryCode(),
                    "The heap of worker %s is nearly full, and attempt %s was allocating the most"
                            .formatted(context.info().nodeId(), getId()));
        }
    }

    /** Waits like {@link #waitFor}, and reports the time as blocked, so that the leader does not take the attempt for a starved one. */
    <T> T waitForData(CompletableFuture<T> future, Runnable onBlocked) {
        setBlocked(true);
        try {
            onBlocked.run();
            return waitFor(future);
        } finally {
            setBlocked(false);
        }
    }

    /** Lets another attempt start, as {@link #waitForData} does. The time is not reported, since the leader would blame the spool for it. */
    <T> T waitForStorage(CompletableFuture<T> future, Runnable onBlocked) {
        waitsForStorage = true;
        storageWaitTime.start();
        try {
            onBlocked.run();
            return waitFor(future);
        } finally {
            storageWaitTime.stop();
            waitsForStorage = false;
        }
    }

    private synchronized void setBlocked(boolean blocked) {
        var _ = blocked ? blockedTime.start() : blockedTime.stop();
    }

    synchronized void setWaitingForMemory(boolean waiting) {
        if (waiting != memoryWaitTime.isRunning()) {
            var _ = waiting ? memoryWaitTime.start() : memoryWaitTime.stop();
        }
    }

    synchronized Duration getMemoryWaitTime() {
        return memoryWaitTime.elapsed();
    }

    synchronized boolean isBlocked() {
        return blockedTime.isRunning() || waitsForStorage;
    }

    private synchronized long getBlockedMillis() {
        return blockedTime.elapsed().toMillis();
    }

    /** Waits on the attempt's thread until {@code future} completes or the attempt is cancelled. */
    <T> T waitFor(CompletableFuture<T> future) {
        if (!future.isDone()) {
            Thread thread = Thread.currentThread();
            CompletableFuture<T> _ = future.whenComplete((_, _) -> LockSupport.unpark(thread));
            while (!future.isDone()) {
                throwIfCancelled();
                LockSupport.park(this);
            }
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Throwables.getCausalChain(e).get(1));
            throw e;
        }
    }

    /** Runs the attempt. It calls {@code onComputed} once, as soon as it needs no more CPU or memory, and {@code onSlotIdle} whenever another attempt may start beside it. */
    AttemptResult run(TaskRunner runner, Runnable onComputed, Runnable onSlotIdle) {
        start = new Start(
                Thread.currentThread(),
                System.nanoTime(),
                THREADS.getCurrentThreadCpuTime(),
                THREADS.getCurrentThreadAllocatedBytes());
        FaultInjector.Faults faults = context.faultInjector().chooseFaults(getId());
        try (ObjectWriter writer =
                getResources().spool().createWriter(getId(), command.spoolNodes(), spoolNodeRequest)) {
            if (isShort()) {
                writer.enableHedging();
            }
            CompletableFuture<SavedObject> sealed = writer.seal(computeOutput(runner, writer, faults, onSlotIdle));
            long earlierBlockedMillis = getBlockedMillis();
            SavedObject output = waitForData(sealed, onComputed);
            syncMillis = getBlockedMillis() - earlierBlockedMillis;
            if (faults.failsAfterSaving()) {
                throw AttemptEnvironment.createInjectedFailure(getId(), "after saving its output");
            }
            return new AttemptSucceeded(
                    getId(),
                    output,
                    writer.wasHedged(),
                    writer.getInlineCopy(),
                    writer.getPartitionSizesBytes(),
                    files.listFiles(),
                    List.copyOf(stage.getTextNotations()),
                    System.currentTimeMillis(),
                    getStatistics());
        } catch (IOException
                | RuntimeException
                | OutOfMemoryError
                | StackOverflowError
                | AssertionError
                | LinkageError e) {
            runFailureActions();
            return toFailure(e);
        }
    }

    private int computeOutput(TaskRunner runner, ObjectWriter writer, FaultInjector.Faults faults, Runnable onSlotIdle)
            throws IOException {
        if (stage.hasInputs()) {
            context.faultInjector().awaitRelease(this);
        }
        TaskInputs inputs = decodeInputs();
        try (AttemptEnvironment environment = new AttemptEnvironment(context, this, inputs, faults, onSlotIdle);
                SpoolBlockSink sink = new SpoolBlockSink(writer, environment)) {
            TaskRunner.Result result = new ThreadControl(environment::yieldIfNeeded, environment::checkArraySize)
                    .call(() -> runner.run(inputs, environment, sink));
            operators = result.operators();
            environment.reportProgress(1);
            return result.partitionCount();
        }
    }

    /** An attempt that does not report success cannot win, so nothing that it wrote is ever used. */
    private void runFailureActions() {
        for (Runnable action : failureActions) {
            try {
                action.run();
            } catch (RuntimeException e) {
                LOG.warn("Cannot remove the files of attempt {}; the end of its query does", getId(), e);
            }
        }
    }

    private AttemptFailed toFailure(Throwable cause) {
        Failure failure = cause instanceof OutOfMemoryError
                ? Failure.of(
                        getOutOfMemoryCode(),
                        "Worker %s ran out of memory: %s"
                                .formatted(context.info().nodeId(), cause.getMessage()))
                : Failure.from(cause);
        if (!cancelled && failure.retryable() && !failure.hasCode(WorkerErrorCode.INJECTED_TASK_FAILURE)) {
            LOG.warn("Attempt {} failed", getId(), cause);
        }
        AttemptId unavailableInput = Throwables.getCausalChain(cause).stream()
                .filter(ObjectUnavailableException.class::isInstance)
                .map(e -> ((ObjectUnavailableException) e).getAttemptId())
                .findFirst()
                .orElse(null);
        return new AttemptFailed(getId(), failure, unavailableInput, getStatistics());
    }

    private AttemptStatistics getStatistics() {
        AttemptProgress times = getProgress();
        return new AttemptStatistics(
                times.elapsedMillis(),
                times.cpuMillis(),
                getMemoryWaitTime().toMillis(),
                getBlockedMillis() - syncMillis + storageWaitTime.elapsed().toMillis(),
                syncMillis,
                scannedRowCount,
                scannedBytes,
                writtenFileBytes,
                operators.stream()
                        .mapToLong(OperatorStatistics::peakMemoryBytes)
                        .sum(),
                operators.stream().mapToLong(OperatorStatistics::spilledBytes).sum(),
                operators);
    }
}
