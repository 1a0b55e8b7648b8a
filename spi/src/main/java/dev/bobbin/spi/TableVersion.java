package dev.bobbin.spi;

/** An earlier version of a table. */
public sealed interface TableVersion {
    /** {@code FOR VERSION AS OF} a number. */
    record SnapshotId(long id) implements TableVersion {}

    /** {@code FOR VERSION AS OF} the name of a branch or a tag. */
    record Reference(String name) implements TableVersion {}

    /** {@code FOR TIMESTAMP AS OF}. */
    record AsOf(long epochMillis) implements TableVersion {}
}
