# A purge misses the files of an interrupted expiry once the table is dropped

- **Found by:** An independent tester of the latest fixes.
- **Symptom:** All coordinators died just after the commit of an expiry of a table with an explicit `location`, and the cluster started empty. `DROP TABLE` and
  `purge_garbage` then succeeded, and a file with erased rows stayed.
- **Cause:** [The expiry's intent](interrupted-expiry-leaves-erased-rows.md) is completed only by a purge, which needs the table to tell garbage from live files.
  `ChangeGarbage.completeExpiry` discards the warning that it is gone. The drop covers only the last version's files, unless Bobbin chose the directory.
- **Fix:** A drop completes its tables' intents before its swap, and is refused if the storage fails meanwhile.
- **Cost:** One more listing of the garbage records for each drop. Not timed.
- **Test:** `DroppedTableExpiryTest.aPurgeAfterADropDeletesTheGarbageOfAnExpiryWithoutARecord`.
