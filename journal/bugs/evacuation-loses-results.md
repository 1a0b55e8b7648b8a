# Spool nodes with a termination notice lost results that they had time to copy

- **Found by:** a reader of the code, confirmed in the simulator.
- **Symptom:** Two spool nodes had a notice together. A finished query lost its result if a running one had more output than 25 s could copy.
  With one slow target, 8 of 60 objects of 1 MB were lost although another target was idle.
- **Cause:** The newest query's objects were copied first. A target's timeout was 30 s, longer than the notice, and its full queue delayed
  the copies to other targets.
- **Fix:** Results go first. An evacuation prefers targets whose queue is not full. A queue with an urgent copy is overdue after 3 s plus its
  size at 100 MB/s, if another target is idle or has finished a copy since then. The first target can still finish first.
- **Failed attempts:** Rejected without a run: a short timeout without the comparison, which would duplicate every copy if the source is the slow node.
- **Test:** `MachineChurnTest.resultsAreCopiedBeforeTheOutputOfRunningQueries` and `slowTargetDoesNotDelayTheCopiesBeyondTheNotice`.
