package dev.bobbin.connectors.registry;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells a catalog's shared directory from an empty mount point, which the catalog would take for a new one. */
public interface MountChecks {
    /** For a process that never opens a metastore or has no other node to compare with. */
    MountChecks NONE = (_, _, _) -> () -> {};

    /**
     * Returns the check of one catalog, which throws if this node does not see the shared {@code path}.
     *
     * @param identityReader returns a text that is constant for the catalog's life, or nothing before its creation
     */
    Runnable createCheck(String catalog, Path path, Supplier<Optional<String>> identityReader);
}
