package dev.bobbin.planner.adaptive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Equal morsels: {@code waveCount} for each of {@code waveSize} threads. */
record TaskWaves(int waveSize, int waveCount) {
    /**
     * The consecutive units {@code [start, end)} of an input.
     *
     * @param taskCount the number of planned tasks whose size they have. It exceeds 1 only if a unit is larger than a task.
     */
    record Range(int start, int end, long sizeBytes, int taskCount) {}

    int getTaskCount() {
        return waveSize * waveCount;
    }

    /** Covers the indexes of {@code sizesBytes} with at most one range for each task. A unit goes to the task that its midpoint is in. */
    List<Range> assignUnits(long[] sizesBytes) {
        double totalBytes = (double) Arrays.stream(sizesBytes).sum();
        List<Range> ranges = new ArrayList<>();
        int unit = 0;
        long assignedBytes = 0;
        double taskBytes = totalBytes / getTaskCount();

        for (int task = 0; task < getTaskCount(); task++) {

            double taskEndBytes = (task + 1) * taskBytes;
            boolean isLastTask = task == getTaskCount() - 1;
            int start = unit;
            long startBytes = assignedBytes;
            while (unit < sizesBytes.length && (isLastTask || assignedBytes + sizesBytes[unit] / 2.0 <= taskEndBytes)) {
                assignedBytes += sizesBytes[unit++];
            }
            if (unit > start) {
                long sizeBytes = assignedBytes - startBytes;
                ranges.add(new Range(start, unit, sizeBytes, (int) Math.max(1, Math.round(sizeBytes / taskBytes))));
            }
        }
        return ranges;
    }
}
