package dev.bobbin.benchmark.promise.history;

/** An event of a history that contradicts a promise. */
public record Violation(Promise promise, String description) {
    public enum Promise {
        /** A successful query returns the rows of a failure-free run, in their order. */
        P1,
        /** Saved work is not run again. */
        P2,
        /** A request reaches the owning cluster, and a page token always returns the same rows. */
        P3,
        /** A fault costs a delay of at most 60 seconds, and no error. */
        P4,
        /** A failure has a named error, follows the whole retry budget, and delivers no row. */
        P5,
        /** The rows of an INSERT, an export or an undrop are in the table once if it succeeded, and otherwise nowhere. */
        WRITE,
        /** A statement that reached its time limit keeps its saved tasks, and exactly one call continues from them. */
        RESUME,
        /** A dropped table can be restored until a purge deletes it. */
        UNDROP,
        /** The case of P4 that is a known issue: a gateway's kill without a proxy fails no request of a stock client. */
        GATEWAY_KILL,
        /** Every node recovers, and ended queries hold no resource. */
        RECOVERY,
        /** A target for a time holds. */
        TIME,
        /** An acknowledged cancel ends a query that has not finished. */
        CANCEL,
        /** The history has the queries and samples that its checks need. */
        COVERAGE
    }
}
