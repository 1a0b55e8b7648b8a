# The loss of the log's last 500 ms was undetected if the spool nodes stopped too

- **Found by:** the developers.
- **Symptom:** With two old coordinator disks and a stop of the spool nodes at the same moment, an acknowledged entry was lost unnoticed.
- **Cause:** A spool node synced the log sequence twice a second, and the leader did not wait for it.
- **Fix:** `LogWitnesses` delays an effect until one of three spool nodes has synced the sequence: the response to a registration or a
  kill, the status of a failed query, a commit permit, and the first page of a result with several. Planning waits too, or a statement that
  stops the leader would be registered twice.
- **Failed attempts:** The fix was first withdrawn, because `QueryIsolationTest`'s late crashes then needed over 30 failovers. That test had
  a race: before a new leader's first entry was committed, it took the predecessor's trial for a resumption, and stopped a leader that had
  not resumed the query. That rightly clears all suspects. It failed 37 of 60 runs with seeds 1 to 30, and none once it waited for the
  entry. Its limits, delays, seed and assertions are unchanged.
- **Cost:** Each query waits for one sync on a spool node, and a write or a result of several pages for a second. Entries have no witness
  while [no spool node works](log-loss-without-working-spool.md).
- **Test:** The three tests of `LogLossTest` that end in `AfterACrashOfTheSpoolNodes`. The new messages shift the simulation's random
  numbers. In `RetryTest.tasksOfAKilledWorkerStartAtOnceOnAFullCluster`, the client's random search for the leader then took 282 ms instead
  of 3, of a limit of 500 ms. That test's client now starts at the leader, and has 490 ms from its submission.
