package dev.bobbin.planner.refresh;

/** A kind of incremental refresh does not apply. The message gives the reason for EXPLAIN. */
final class NotIncrementalException extends Exception {
    NotIncrementalException(String reason) {
        super(reason, null, false, false);
    }
}
