package dev.bobbin.benchmark.promise.history;

import java.util.List;

/** Rules that relate several statements to each other, or to the storage. */
public sealed interface Audit permits TableAudit, ResumeAudit, UndropAudit {
    List<Violation> findViolations();

    /** Returns one line of counts for the report. */
    String describe();
}
