# A failover reset the conflict counts, so a writer could starve

- **Found by:** The promise check, once ten consecutive conflicts were a violation.
- **Symptom:** With four writers and six kills of the leader in two minutes, one MERGE lost ten runs of ten.
- **Cause:** `CommitPriorities` counted only the conflicts of its own term.
- **Fix:** A new leader counts the conflicts of the ended queries that it inherits.
- **Failed attempts:** None.
- **Cost:** One pass over the retained queries at an election. Expired queries do not count. Statements that all conflict with each other
  still commit one at a time, so each can lose once to every other one.
- **Test:** `CommitPriorityTest.conflictsBeforeAFailoverCount`.
