package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.control.AttemptStatistics;
import dev.bobbin.coordinator.api.AttemptState;
import dev.bobbin.coordinator.api.SlotTime;
import dev.bobbin.coordinator.state.AttemptSummary;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.coordinator.state.Task;
import java.util.ArrayList;
import java.util.List;

/** Computes a stage's {@link SlotTime} from its logged attempts, so a failover does not change it. */
final class SlotAccounting {
    private SlotAccounting() {}

    static SlotTime computeSlotTime(StageState stage) {
        List<AttemptSummary> attempts = new ArrayList<>();
        long barrierStartMillis = 0;
        for (Task task : stage.getTasks()) {
            attempts.addAll(task.attempts());
            barrierStartMillis = Math.max(
                    barrierStartMillis,
                    task.attempts().stream()
                            .mapToLong(AttemptSummary::startEpochMillis)
                            .min()
                            .orElse(Long.MAX_VALUE));
        }
        return attempts.isEmpty() ? SlotTime.ZERO : sumSlotTime(attempts, barrierStartMillis);
    }

    private static SlotTime sumSlotTime(List<AttemptSummary> attempts, long barrierStartMillis) {
        long[] starts = attempts.stream()
                .mapToLong(AttemptSummary::startEpochMillis)
                .sorted()
                .toArray();
        long[] ends = attempts.stream()
                .mapToLong(AttemptSummary::endEpochMillis)
                .sorted()
                .toArray();
        int slotCount = countPeakAttempts(starts, ends);
        long unusedMillis = slotCount * (ends[ends.length - 1] - starts[0]);
        long barrierMillis = slotCount * Math.max(0, ends[ends.length - 1] - barrierStartMillis);
        long cpuMillis = 0;
        long inputWaitMillis = 0;
        long syncMillis = 0;
        long savedMillis = 0;
        long discardedMillis = 0;
        for (AttemptSummary attempt : attempts) {
            long elapsedMillis = attempt.endEpochMillis() - attempt.startEpochMillis();
            unusedMillis -= elapsedMillis;
            barrierMillis -=
                    Math.max(0, attempt.endEpochMillis() - Math.max(attempt.startEpochMillis(), barrierStartMillis));
            if (attempt.state() == AttemptState.SAVED) {
                AttemptStatistics used = attempt.statistics();
                savedMillis += elapsedMillis;
                inputWaitMillis += used.inputWaitMillis();
                syncMillis += used.syncMillis();
                // The waits use a little CPU time too, which must not count twice.
                cpuMillis += Math.min(used.cpuMillis(), elapsedMillis - used.inputWaitMillis() - used.syncMillis());
            } else {
                discardedMillis += elapsedMillis;
            }
        }
        return new SlotTime(
                slotCount,
                cpuMillis,
                inputWaitMillis,
                syncMillis,
                savedMillis - cpuMillis - inputWaitMillis - syncMillis,
                discardedMillis,
                unusedMillis - barrierMillis,
                barrierMillis);
    }

    private static int countPeakAttempts(long[] sortedStarts, long[] sortedEnds) {
        int peakCount = 1;
        int endedCount = 0;
        for (int index = 0; index < sortedStarts.length; index++) {
            while (endedCount <= index && sortedEnds[endedCount] <= sortedStarts[index]) {
                endedCount++;
            }
            peakCount = Math.max(peakCount, index + 1 - endedCount);
        }
        return peakCount;
    }
}
