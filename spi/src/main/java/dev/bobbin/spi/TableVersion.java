package dev.bobbin.spi;

/** An earlier version of a table, or the difference between two. */
public sealed interface TableVersion {
    /** {@code FOR VERSION AS OF} a number. */
    record SnapshotId(long id) implements TableVersion {}

    /** {@code FOR VERSION AS OF} the name of a branch or a tag. */
    record Reference(String name) implements TableVersion {}

    /** {@code FOR TIMESTAMP AS OF}. */
    record AsOf(long epochMillis) implements TableVersion {}

    /** {@code table_changes}: the rows that the snapshots after {@code startId}, up to {@code endId}, have inserted and deleted. */
    record Changes(long startId, long endId, Part part) implements TableVersion {
        /** A catalog has no table for a part other than {@link #EXACT} if no snapshot of the range may have copied rows. */
        public enum Part {
            /** The changes of the snapshots that have copied no rows between files. */
            EXACT,
            /** The rows of the files that the other snapshots have removed. Those that {@link #ADDED} has too are no changes. */
            REMOVED,
            /** The rows of the files that the other snapshots have added. */
            ADDED
        }
    }
}
