package dev.bobbin.spool;

/** How much of a spool node each kind of write may fill. The rest is for repair and compaction. */
public final class SpaceLimits {
    public static final double TASK_OUTPUT_FRACTION = 0.95;
    /** Small queries can still write when large ones have filled the spool. */
    public static final double SMALL_QUERY_FRACTION = 0.975;

    private static final long SMALL_BYTES = 16L << 20;
    private static final double SMALL_FRACTION = 0.01;

    private SpaceLimits() {}

    /** Returns whether a query that takes {@code queryBytes} of a node or a spool of {@code capacityBytes} is small. */
    public static boolean isSmall(long queryBytes, long capacityBytes) {
        return queryBytes <= SMALL_BYTES || queryBytes <= SMALL_FRACTION * capacityBytes;
    }

    /** Returns the use up to which a node accepts repairs. The rest holds the copy of a segment that is being compacted. */
    public static long getRepairLimitBytes(long capacityBytes) {
        return capacityBytes - Math.min(capacityBytes / 50, 256 << 20);
    }
}
