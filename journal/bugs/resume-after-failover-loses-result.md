# A resume right after a failover finished with lost pages

- **Found by:** An independent tester of resumed queries.
- **Symptom:** With two spool nodes lost and a new leader, a resume ran only its missing task and finished. Its client got a part of the rows and
  `RESULT_LOST`.
- **Cause:** A checkpoint is not repaired, and a new leader awaits unreachable nodes for 15 s before it recomputes their objects. A finished result is
  never recomputed.
- **Fix:** The record that adopts a checkpoint also marks the result objects without a readable replica as absent. They are recomputed, or restored if
  a node returns first.
- **Failed attempts:** None.
- **Cost:** Such a resume may recompute a task whose node was only late. A query that is not resumed has [its own fix](failover-finishes-query-with-lost-pages.md).
- **Test:** `ResumeQueryTest.lostResultOfACheckpointIsRecomputedRightAfterAFailover`.
