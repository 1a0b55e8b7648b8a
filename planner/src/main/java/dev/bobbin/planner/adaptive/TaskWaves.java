package dev.bobbin.planner.adaptive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The relative sizes of a stage's tasks. A wave has one task for each thread. The first waves are equal and
 * the last ones halve, so that the threads finish together, and a task that fails or straggles can run again in time.
 *
 * @param waveSize the number of tasks in a wave
 * @param waveFractions the part of the input for each wave; they add up to 1
 */
record TaskWaves(int waveSize, List<Double> waveFractions) {
    /** Waves stop halving at this part of the input, unless that leaves fewer than two halvings. */
    private static final double LAST_WAVE_FRACTION = 1.0 / 16;

    static final int MIN_HALVING_COUNT = 2;

    /**
     * The consecutive units {@code [start, end)} of an input.
     *
     * @param taskCount the number of planned tasks whose size they have. It exceeds 1 only if a unit is larger than a task.
     */
    record Range(int start, int end, long sizeBytes, int taskCount) {}

    /**
     * Plans {@code minEqualWaveCount} equal waves and halves the last, as far as each wave then has between {@code minFraction}
     * and {@code maxFraction} of the input. {@code maxWaveCount} takes precedence over both.
     */
    static TaskWaves taper(
            int waveSize, int minEqualWaveCount, int maxWaveCount, double minFraction, double maxFraction) {
        int equalWaveCount = Math.clamp(
                (long) Math.max(Math.ceil(1 / maxFraction), Math.min(minEqualWaveCount, 1 / minFraction)),
                1,
                Math.max(1, maxWaveCount - MIN_HALVING_COUNT));
        double fraction = 1.0 / equalWaveCount;
        List<Double> fractions = new ArrayList<>(Collections.nCopies(equalWaveCount - 1, fraction));
        double lastFraction = Math.max(minFraction, Math.min(LAST_WAVE_FRACTION, fraction / (1 << MIN_HALVING_COUNT)));
        while (fraction / 2 >= lastFraction && fractions.size() + 1 < maxWaveCount) {
            fraction /= 2;
            fractions.add(fraction);
        }
        fractions.add(fraction);
        return new TaskWaves(waveSize, fractions);
    }

    int getTaskCount() {
        return waveSize * waveFractions.size();
    }

    /** Covers the indexes of {@code sizesBytes} with at most one range for each task. A unit goes to the task that its midpoint is in. */
    List<Range> assignUnits(long[] sizesBytes) {
        double totalBytes = (double) Arrays.stream(sizesBytes).sum();
        List<Range> ranges = new ArrayList<>();
        int unit = 0;
        long assignedBytes = 0;
        double taskEndBytes = 0;

        for (int task = 0; task < getTaskCount(); task++) {
            double taskBytes = totalBytes * waveFractions.get(task / waveSize) / waveSize;
            taskEndBytes += taskBytes;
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
