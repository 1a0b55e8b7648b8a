# A purge misses the files of an interrupted expiry once the table is dropped

- **Found by:** An independent tester of the latest fixes.
- **Symptom:** All coordinators died just after the commit of an expiry of a table with an explicit `location`, and the cluster started empty. `DROP TABLE` and
  `purge_garbage` then succeeded, and a file with erased rows stayed.
- **Cause:** [The expiry's intent](interrupted-expiry-leaves-erased-rows.md) is completed only by a purge, which needs the table to tell garbage from live files.
  `ChangeGarbage.completeExpiry` discards the warning that it is gone. The drop covers only the last version's files, unless Bobbin chose the directory.
- **Fix:** None, and none was tried. Completing the intents before a drop is the likely one.
- **Cost:** None.
- **Test:** `DroppedTableExpiryTest.aPurgeAfterADropDeletesTheGarbageOfAnExpiryWithoutARecord` is expected to fail.
