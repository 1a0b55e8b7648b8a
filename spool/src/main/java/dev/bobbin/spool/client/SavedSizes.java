package dev.bobbin.spool.client;

/**
 * The bytes that some objects have in a range of partitions.
 *
 * @param byPartition starts at the range's first partition
 */
public record SavedSizes(long[] byPartition, long[] byObject) {}
