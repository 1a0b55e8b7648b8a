package dev.bobbin.spi.io;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells a shared directory from its empty mount point, which one node cannot do alone. */
public interface MountChecks {
    /** For a process that plans no statements, or has no other node to compare with. */
    MountChecks NONE = (_, _, _) -> () -> {};

    /**
     * Returns the check of one catalog, which throws if this node does not see the shared {@code path}.
     *
     * @param identityReader returns a text that is constant for the catalog's life, or nothing before its creation
     */
    Runnable createCheck(String catalog, Path path, Supplier<Optional<String>> identityReader);

    /** Throws if the other nodes do not see {@code directory}, which this node has just created. */
    default void checkVisible(Path directory) {}

    /** Throws if another node sees subdirectories in {@code directory}, which has none on this node. */
    default void checkEmpty(Path directory) {}
}
