package dev.bobbin.spool.node;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.spool.DiskStatus;
import java.io.IOException;
import java.time.Duration;

/**
 * Judges the disk by the operations that it completes. A kind of operation stalls if some are pending and none has ended for the
 * timeout, so a long queue is no stall. The kinds are timed apart, since the page cache completes some without the disk.
 */
final class DiskMonitor {
    enum Kind {
        READ,
        WRITE,
        SYNC
    }

    interface Operation {
        void run() throws IOException;
    }

    private final class Progress {
        @GuardedBy("this")
        private int pendingCount;

        @GuardedBy("this")
        private long lastProgressNanos;

        synchronized void recordStart() {
            if (pendingCount++ == 0) {
                lastProgressNanos = ticker.read();
            }
        }

        synchronized void recordEnd() {
            pendingCount--;
            lastProgressNanos = ticker.read();
        }

        synchronized boolean isStalled() {
            return pendingCount > 0 && ticker.read() - lastProgressNanos >= timeout.toNanos();
        }
    }

    private final Ticker ticker;
    private final Duration timeout;
    private final Progress reads = new Progress();
    private final Progress writes = new Progress();
    private final Progress syncs = new Progress();

    DiskMonitor(Ticker ticker, Duration timeout) {
        this.ticker = ticker;
        this.timeout = timeout;
    }

    void runOperation(Kind kind, Operation operation) throws IOException {
        Progress progress = switch (kind) {
            case READ -> reads;
            case WRITE -> writes;
            case SYNC -> syncs;
        };
        progress.recordStart();
        try {
            operation.run();
        } finally {
            progress.recordEnd();
        }
    }

    DiskStatus.Health getHealth() {
        if (reads.isStalled()) {
            return DiskStatus.Health.READS_STALLED;
        }
        return writes.isStalled() || syncs.isStalled() ? DiskStatus.Health.WRITES_STALLED : DiskStatus.Health.HEALTHY;
    }
}
