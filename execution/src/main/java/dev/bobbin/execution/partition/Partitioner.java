package dev.bobbin.execution.partition;

import dev.bobbin.core.vector.Batch;

/** Assigns the output rows of one morsel to partitions, or to the buckets of a hash output's partitions. */
public interface Partitioner {
    int getPartitionCount();

    /** Writes the partition of each row to {@code partitions}, which has at least {@code batch.rowCount()} entries. */
    void assignPartitions(Batch batch, int[] partitions);
}
