package dev.bobbin.worker;

import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.control.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the cancelled morsels whose threads do not return, as in a read from a hung mount. Their memory stays in use, so only as many
 * lose their slots as fit in the standard task memory of all threads. One thread uses it.
 */
final class StuckMorsels {
    /** The timeout counts heartbeats, so that a pause of the process is no part of it. */
    static final long TIMEOUT_HEARTBEAT_COUNT = 10_000 / WorkerControlMessage.HEARTBEAT_INTERVAL_MILLIS;

    private final Map<MorselRun, Integer> heartbeatCounts = new HashMap<>();
    private final Map<MorselRun, Long> retainedBytes = new HashMap<>();
    private long availableBytes;

    StuckMorsels(WorkerInfo info) {
        availableBytes = info.taskMemoryBytes() * info.threadCount();
    }

    /** Counts a heartbeat, and returns those of {@code runningMorsels} that now lose their slots. One without a yield point loses its CPU permit. */
    List<MorselRun> selectMorsels(List<MorselRun> runningMorsels) {
        List<MorselRun> selected = new ArrayList<>();
        for (MorselRun morsel : runningMorsels) {
            morsel.revokePermitUnlessYielded();
            if (morsel.isCancelled() && heartbeatCounts.merge(morsel, 1, Integer::sum) >= TIMEOUT_HEARTBEAT_COUNT) {
                long sizeBytes = Math.clamp(
                        morsel.getAllocatedBytes(), 0, morsel.getStage().getTaskMemoryBytes());
                if (sizeBytes <= availableBytes) {
                    availableBytes -= sizeBytes;
                    retainedBytes.put(morsel, sizeBytes);
                    selected.add(morsel);
                }
            }
        }
        return selected;
    }

    /** Forgets a morsel whose thread has returned, and returns whether it had lost its slot. */
    boolean removeMorsel(MorselRun morsel) {
        heartbeatCounts.remove(morsel);
        availableBytes += retainedBytes.getOrDefault(morsel, 0L);
        return retainedBytes.remove(morsel) != null;
    }
}
