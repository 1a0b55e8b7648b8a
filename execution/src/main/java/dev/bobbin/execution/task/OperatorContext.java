package dev.bobbin.execution.task;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;

/** One operator's share of its task's memory. All sizes are logical: they depend on the values alone. */
public final class OperatorContext {
    /** The memory that processing one batch may use, whatever the operator's limit. */
    private static final long BATCH_ALLOWANCE_BYTES = 4 << 20;

    private final TaskContext task;
    private final OperatorContext root;
    private long usedBytes;
    private long totalUsedBytes;
    private long peakBytes;
    private long spilledBytes;

    public OperatorContext(TaskContext task) {
        this.task = task;
        root = this;
    }

    private OperatorContext(OperatorContext parent) {
        task = parent.task;
        root = parent.root;
    }

    /** Returns a share for one blocking algorithm of this operator, which releases it with {@link #finish()}. */
    public OperatorContext createMemoryHolder() {
        OperatorContext holder = new OperatorContext(this);
        task.addMemoryHolder(holder);
        return holder;
    }

    public TaskContext getTask() {
        return task;
    }

    public void yieldIfNeeded() {
        task.yieldIfNeeded();
    }

    public long getAvailableBytes() {
        return task.getAvailableBytes(this);
    }

    public void setUsedBytes(long sizeBytes) {
        long differenceBytes = sizeBytes - usedBytes;
        root.totalUsedBytes += differenceBytes;
        root.peakBytes = Math.max(root.peakBytes, root.totalUsedBytes);
        usedBytes = sizeBytes;
        task.addUsedBytes(differenceBytes);
    }

    /** Returns whether the operator holds more than its share, and so must spill or flush. */
    public boolean isOverLimit() {
        return usedBytes > getAvailableBytes();
    }

    /** Fails the task if {@code subject}, which cannot be spilled, exceeds the memory of the whole task. */
    public void checkFitsInTask(String subject, long sizeBytes) {
        if (sizeBytes > Math.max(task.getMemoryLimitBytes(), BATCH_ALLOWANCE_BYTES)) {
            throw new BobbinException(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "%s needs %d bytes, which exceeds the task memory limit of %d bytes"
                            .formatted(subject, sizeBytes, task.getMemoryLimitBytes()));
        }
    }

    public void recordSpill(long sizeBytes) {
        root.spilledBytes += sizeBytes;
    }

    /** Takes the memory share again after {@link #finish()}, for a further input of the same algorithm. */
    public void resume() {
        task.addMemoryHolder(this);
    }

    /** Releases the memory share for the other operators. */
    public void finish() {
        setUsedBytes(0);
        task.removeMemoryHolder(this);
    }

    public long getPeakBytes() {
        return peakBytes;
    }

    public long getSpilledBytes() {
        return spilledBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }
}
