# Delta's time travel returns a version that is later than the requested time

- **Found by:** An independent tester of the Delta Lake connector.
- **Symptom:** With log files of the times 1, 5 and 2, the time 3 gave the last version instead of the first.
- **Cause:** A shortcut compared only the last file's time. Delta Lake takes each commit as later than its predecessor.
- **Fix:** The shortcut uses that adjusted time.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `DeltaCatalogTest.aVersionIsNeverEarlierThanItsPredecessor`.
