package dev.bobbin.spi.write;

import java.util.Optional;

/** Names one cluster's replicated log. No copy of a catalog, of its files or of the configuration has the same name. */
@FunctionalInterface
public interface ClusterIdentity {
    /** For a process that is not a coordinator. It has claimed no storage. */
    ClusterIdentity NONE = Optional::empty;

    /** Returns letters, digits and hyphens, or nothing before the log's first entry. */
    Optional<String> findName();
}
