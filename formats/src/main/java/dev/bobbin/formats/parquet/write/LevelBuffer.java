package dev.bobbin.formats.parquet.write;

import java.util.Arrays;

/** The repetition or definition levels of one page. They take no memory while all of them are the maximum. */
final class LevelBuffer {
    private final int maxLevel;
    private int[] levels = new int[0];
    private int count;
    private boolean allMaximal = true;

    LevelBuffer(int maxLevel) {
        this.maxLevel = maxLevel;
    }

    void appendMaximal(int addedCount) {
        if (!allMaximal) {
            reserveCapacity(addedCount);
            Arrays.fill(levels, count, count + addedCount, maxLevel);
        }
        count += addedCount;
    }

    void append(int[] addedLevels, int addedCount) {
        reserveCapacity(addedCount);
        if (allMaximal) {
            Arrays.fill(levels, 0, count, maxLevel);
            allMaximal = false;
        }
        System.arraycopy(addedLevels, 0, levels, count, addedCount);
        count += addedCount;
    }

    /** Writes the levels as a version 1 page holds them, and empties the buffer. */
    void drainTo(OutputBuffer output) {
        if (maxLevel > 0) {
            int lengthPosition = output.getSize();
            output.writeNumber(0, Integer.BYTES);
            if (allMaximal) {
                HybridEncoder.writeRepeatedRun(maxLevel, count, HybridEncoder.getBitWidth(maxLevel), output);
            } else {
                HybridEncoder.encode(levels, count, HybridEncoder.getBitWidth(maxLevel), output);
            }
            output.setInt(lengthPosition, output.getSize() - lengthPosition - Integer.BYTES);
        }
        count = 0;
        allMaximal = true;
    }

    long getRetainedBytes() {
        return (long) Integer.BYTES * levels.length;
    }

    private void reserveCapacity(int addedCount) {
        if (count + addedCount > levels.length) {
            levels = Arrays.copyOf(levels, Math.max(count + addedCount, levels.length * 3 / 2));
        }
    }
}
