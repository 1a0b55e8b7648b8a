# A rolling restart waits silently for a dead node

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With a dead coordinator it printed and restarted nothing. With a worker that stopped during the run, it stopped halfway.
- **Cause:** The list of nodes was fixed at the start, had every coordinator, and each had to be active.
- **Fix:** A dead coordinator is refused at once. A worker or spool node that is lost or drained later is skipped, and a wait prints its reason every
  30 s.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RollingRestartCommandTest`.
