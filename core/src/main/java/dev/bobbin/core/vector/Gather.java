package dev.bobbin.core.vector;

/** Copies {@code source[rows[i]]} for {@code i < count} into a new array, or into a buffer if that is long enough. */
public final class Gather {
    private Gather() {}

    static boolean[] copy(boolean[] source, int[] rows, int count) {
        return copy(source, rows, count, new boolean[count]);
    }

    static boolean[] copy(boolean[] source, int[] rows, int count, boolean[] buffer) {
        boolean[] result = Buffers.ensureLength(buffer, count);
        for (int i = 0; i < count; i++) {
            result[i] = source[rows[i]];
        }
        return result;
    }

    public static int[] copy(int[] source, int[] rows, int count) {
        return copy(source, rows, count, new int[count]);
    }

    static int[] copy(int[] source, int[] rows, int count, int[] buffer) {
        int[] result = Buffers.ensureLength(buffer, count);
        for (int i = 0; i < count; i++) {
            result[i] = source[rows[i]];
        }
        return result;
    }

    static long[] copy(long[] source, int[] rows, int count) {
        return copy(source, rows, count, new long[count]);
    }

    public static long[] copy(long[] source, int[] rows, int count, long[] buffer) {
        long[] result = Buffers.ensureLength(buffer, count);
        for (int i = 0; i < count; i++) {
            result[i] = source[rows[i]];
        }
        return result;
    }

    static double[] copy(double[] source, int[] rows, int count) {
        return copy(source, rows, count, new double[count]);
    }

    static double[] copy(double[] source, int[] rows, int count, double[] buffer) {
        double[] result = Buffers.ensureLength(buffer, count);
        for (int i = 0; i < count; i++) {
            result[i] = source[rows[i]];
        }
        return result;
    }
}
