package dev.bobbin.connectors.iceberg.metastore;

import dev.bobbin.spi.write.CommitFence;

/** The compare-and-swap of an {@link Update}. If it throws, its effect is unknown. */
public interface Swap {
    sealed interface Result {}

    enum Status implements Result {
        APPLIED,
        /** The update's base is no longer current, or the ledger has its key. A repeated request that had succeeded gets this too. */
        CONFLICT,
        /** The table, view or schema does not exist. */
        NOT_FOUND,
        /** The table had left its name before the request, so none was sent. */
        NOT_SENT,
        /** The responses do not show whether the update took effect. */
        UNKNOWN
    }

    /** The catalog did not process the request, for example because of its credentials. */
    record Refused(RuntimeException cause) implements Result {}

    /** @param fence the caller has passed it; a swap of several requests passes it again before the one that cannot be undone */
    Result apply(CommitFence fence);
}
