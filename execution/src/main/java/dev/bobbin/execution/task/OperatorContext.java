package dev.bobbin.execution.task;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;

/** One operator's share of its morsel's memory. All sizes are logical: they depend on the values alone. */
public final class OperatorContext {
    /** The memory that processing one batch may use, whatever the operator's limit. */
    private static final long BATCH_ALLOWANCE_BYTES = 4 << 20;

    private final MorselContext morsel;
    private final OperatorContext root;
    private long usedBytes;
    private long totalUsedBytes;
    private long peakBytes;
    private long spilledBytes;

    public OperatorContext(MorselContext morsel) {
        this.morsel = morsel;
        root = this;
    }

    private OperatorContext(OperatorContext parent) {
        morsel = parent.morsel;
        root = parent.root;
    }

    /** Returns a share for one blocking algorithm of this operator, which releases it with {@link #finish()}. */
    public OperatorContext createMemoryHolder() {
        OperatorContext holder = new OperatorContext(this);
        morsel.addMemoryHolder(holder);
        return holder;
    }

    public MorselContext getMorsel() {
        return morsel;
    }

    public void yieldIfNeeded() {
        morsel.yieldIfNeeded();
    }

    public long getAvailableBytes() {
        return morsel.getAvailableBytes(this);
    }

    public void setUsedBytes(long sizeBytes) {
        long differenceBytes = sizeBytes - usedBytes;
        root.totalUsedBytes += differenceBytes;
        root.peakBytes = Math.max(root.peakBytes, root.totalUsedBytes);
        usedBytes = sizeBytes;
        morsel.addUsedBytes(differenceBytes);
    }

    /** Returns whether the operator holds more than its share, and so must spill or flush. */
    public boolean isOverLimit() {
        return usedBytes > getAvailableBytes();
    }

    /** Fails the morsel if {@code subject}, which cannot be spilled, exceeds the memory of the whole morsel. */
    public void checkFitsInMorsel(String subject, long sizeBytes) {
        if (sizeBytes > Math.max(morsel.getMemoryLimitBytes(), BATCH_ALLOWANCE_BYTES)) {
            throw new BobbinException(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "%s needs %d bytes, which exceeds the task memory limit of %d bytes"
                            .formatted(subject, sizeBytes, morsel.getMemoryLimitBytes()));
        }
    }

    public void recordSpill(long sizeBytes) {
        root.spilledBytes += sizeBytes;
    }

    /** Takes the memory share again after {@link #finish()}, for a further input of the same algorithm. */
    public void resume() {
        morsel.addMemoryHolder(this);
    }

    /** Releases the memory share for the other operators. */
    public void finish() {
        setUsedBytes(0);
        morsel.removeMemoryHolder(this);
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
