package dev.bobbin.spi.io;

import java.nio.file.Path;

/** Tells a shared directory that has no warehouse ID from its empty mount point, which one node cannot do alone. */
public interface MountChecks {
    /** For a process that plans no statements, or has no other node to compare with. */
    MountChecks NONE = new MountChecks() {};

    /** Throws if the other nodes do not see {@code directory}, which this node has just created. */
    default void checkVisible(Path directory) {}

    /** Throws if another node sees subdirectories in {@code directory}, which has none on this node. */
    default void checkEmpty(Path directory) {}
}
