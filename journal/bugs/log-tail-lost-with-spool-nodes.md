# The loss of the log's last 500 ms is undetected if the spool nodes stop too (open)

- **Found by:** the developers.
- **Symptom:** With two old coordinator disks and a stop of the spool nodes at the same moment, an acknowledged entry is lost unnoticed.
- **Cause:** A spool node syncs the log sequence twice a second, and the leader does not wait for it.
- **Fix:** None yet.
- **Failed attempts:** The leader delayed the response to a registration, each status of a failed query and each commit permit until one of
  three spool nodes had synced the sequence, for at most 1 s. The test below passed. Planning had to wait too, or a statement that stops
  the leader was registered twice. But `QueryIsolationTest.queriesThatStopEveryLeaderThreeSecondsAfterTheirResumptionFailAlone` then needed
  more than its 30 failovers, for a reason that was not found, so the change was withdrawn.
- **Cost:** That design adds a spool node's sync to every query.
- **Test:** `LogLossTest.lossOfTheLastAcknowledgedEntryIsDetectedAfterACrashOfTheSpoolNodes`, an expected failure.
