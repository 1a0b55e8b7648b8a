package dev.bobbin.formats.parquet.encoding;

/** Arrays that one reader reuses from batch to batch. Their contents are undefined. */
public final class ScratchArrays {
    private long[] longs = new long[0];
    private double[] doubles = new double[0];
    private boolean[] booleans = new boolean[0];
    private int[] ints = new int[0];
    private int[] otherInts = new int[0];

    public long[] getLongs(int size) {
        if (longs.length < size) {
            longs = new long[getCapacity(longs.length, size)];
        }
        return longs;
    }

    double[] getDoubles(int size) {
        if (doubles.length < size) {
            doubles = new double[getCapacity(doubles.length, size)];
        }
        return doubles;
    }

    public boolean[] getBooleans(int size) {
        if (booleans.length < size) {
            booleans = new boolean[getCapacity(booleans.length, size)];
        }
        return booleans;
    }

    public int[] getInts(int size) {
        if (ints.length < size) {
            ints = new int[getCapacity(ints.length, size)];
        }
        return ints;
    }

    public int[] getOtherInts(int size) {
        if (otherInts.length < size) {
            otherInts = new int[getCapacity(otherInts.length, size)];
        }
        return otherInts;
    }

    private static int getCapacity(int capacity, int size) {
        return Math.max(size, 2 * capacity);
    }
}
