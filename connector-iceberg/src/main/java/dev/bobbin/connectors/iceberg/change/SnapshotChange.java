package dev.bobbin.connectors.iceberg.change;

/** A change that adds one snapshot, whose summary has the change's key and row count. */
public sealed interface SnapshotChange extends TableChange permits FileWrite, OptimizeManifests, DeleteWholeFiles {
    String ROW_COUNT_PROPERTY = "bobbin.row-count";

    String FILES_DIGEST_PROPERTY = "bobbin.files-digest";

    /** Returns the directory that holds the change's files, and no others. */
    String directory();
}
