package dev.bobbin.worker;

import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.control.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the cancelled attempts whose threads do not return, as in a read from a hung mount. Their memory stays in use, so only as many
 * lose their slots as fit in the standard task memory of all threads. One thread uses it.
 */
final class StuckAttempts {
    /** The timeout counts heartbeats, so that a pause of the process is no part of it. */
    static final long TIMEOUT_HEARTBEAT_COUNT = 10_000 / WorkerControlMessage.HEARTBEAT_INTERVAL_MILLIS;

    private final Map<Attempt, Integer> heartbeatCounts = new HashMap<>();
    private final Map<Attempt, Long> retainedBytes = new HashMap<>();
    private long availableBytes;

    StuckAttempts(WorkerInfo info) {
        availableBytes = info.taskMemoryBytes() * info.threadCount();
    }

    /** Counts a heartbeat, and returns those of {@code runningAttempts} that now lose their slots. One without a yield point loses its CPU permit. */
    List<Attempt> selectAttempts(List<Attempt> runningAttempts) {
        List<Attempt> selected = new ArrayList<>();
        for (Attempt attempt : runningAttempts) {
            attempt.revokePermitUnlessYielded();
            if (attempt.isCancelled() && heartbeatCounts.merge(attempt, 1, Integer::sum) >= TIMEOUT_HEARTBEAT_COUNT) {
                long sizeBytes = Math.clamp(
                        attempt.getAllocatedBytes(), 0, attempt.getStage().getTaskMemoryBytes());
                if (sizeBytes <= availableBytes) {
                    availableBytes -= sizeBytes;
                    retainedBytes.put(attempt, sizeBytes);
                    selected.add(attempt);
                }
            }
        }
        return selected;
    }

    /** Forgets an attempt whose thread has returned, and returns whether it had lost its slot. */
    boolean removeAttempt(Attempt attempt) {
        heartbeatCounts.remove(attempt);
        availableBytes += retainedBytes.getOrDefault(attempt, 0L);
        return retainedBytes.remove(attempt) != null;
    }
}
