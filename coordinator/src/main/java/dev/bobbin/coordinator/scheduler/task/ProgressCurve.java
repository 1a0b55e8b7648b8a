package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.control.AttemptProgress;
import java.util.List;

/**
 * Converts the fraction of its input that an attempt has read to the fraction of its time that has passed, as learned from the stage's
 * winners. It thereby covers every phase: a shared input, a join's build side, and the sort, output and sync after the last input.
 */
final class ProgressCurve {
    /** The curve has a point for each of this many ranges of the input fraction, and one for the end of the input. */
    private static final int RANGE_COUNT = 10;

    private final double[] inputFractionSums = new double[RANGE_COUNT + 1];
    private final double[] timeFractionSums = new double[RANGE_COUNT + 1];
    private final int[] sampleCounts = new int[RANGE_COUNT + 1];

    /** Returns the index of the point that {@code report} belongs to, or -1 if the attempt has read nothing. */
    static int getPointIndex(AttemptProgress report) {
        return report.fraction() > 0 ? Math.min(RANGE_COUNT, (int) (report.fraction() * RANGE_COUNT)) : -1;
    }

    /** Adds the {@link AttemptRun#getProgressSamples} of an attempt that took {@code elapsedMillis} in all. */
    void addWinner(List<AttemptProgress> samples, long elapsedMillis) {
        for (AttemptProgress sample : samples) {
            int index = getPointIndex(sample);
            inputFractionSums[index] += sample.fraction();
            timeFractionSums[index] += Math.min(1, (sample.elapsedMillis() + 1.0) / (elapsedMillis + 1));
            sampleCounts[index]++;
        }
    }

    /** Interpolates linearly between the points. The result is positive if {@code inputFraction} is. */
    double estimateTimeFraction(double inputFraction) {
        double lowerInput = 0;
        double lowerTime = 0;
        double upperInput = 1;
        double upperTime = 1;
        for (int index = 0; index <= RANGE_COUNT; index++) {
            if (sampleCounts[index] == 0) {
                continue;
            }
            double input = inputFractionSums[index] / sampleCounts[index];
            double time = timeFractionSums[index] / sampleCounts[index];
            if (input >= inputFraction) {
                upperInput = input;
                upperTime = time;
                break;
            }
            lowerInput = input;
            lowerTime = time;
        }
        return inputFraction >= upperInput
                ? upperTime
                : lowerTime + (upperTime - lowerTime) * (inputFraction - lowerInput) / (upperInput - lowerInput);
    }
}
