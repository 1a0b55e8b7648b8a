package dev.bobbin.planner.adaptive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Equal morsels: {@code waveCount} for each of {@code waveSize} threads. */
record MorselWaves(int waveSize, int waveCount) {
    /**
     * The consecutive units {@code [start, end)} of an input.
     *
     * @param morselCount the number of planned morsels whose size they have. It exceeds 1 only if a unit is larger than a morsel.
     */
    record Range(int start, int end, long sizeBytes, int morselCount) {}

    int getMorselCount() {
        return waveSize * waveCount;
    }

    /** Covers the indexes of {@code sizesBytes} with at most one range for each morsel. A unit goes to the morsel that its midpoint is in. */
    List<Range> assignUnits(long[] sizesBytes) {
        double totalBytes = (double) Arrays.stream(sizesBytes).sum();
        List<Range> ranges = new ArrayList<>();
        int unit = 0;
        long assignedBytes = 0;
        double morselBytes = totalBytes / getMorselCount();

        for (int morsel = 0; morsel < getMorselCount(); morsel++) {

            double morselEndBytes = (morsel + 1) * morselBytes;
            boolean isLastMorsel = morsel == getMorselCount() - 1;
            int start = unit;
            long startBytes = assignedBytes;
            while (unit < sizesBytes.length
                    && (isLastMorsel || assignedBytes + sizesBytes[unit] / 2.0 <= morselEndBytes)) {
                assignedBytes += sizesBytes[unit++];
            }
            if (unit > start) {
                long sizeBytes = assignedBytes - startBytes;
                ranges.add(new Range(start, unit, sizeBytes, (int) Math.max(1, Math.round(sizeBytes / morselBytes))));
            }
        }
        return ranges;
    }
}
