# A purge without the right to delete blocked undrop_table

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** S3 refused all deletions with status 403, and the table could not be restored although every file existed.
- **Cause:** The `.deleting` marker precedes the first deletion.
- **Fix:** Before it writes the marker for a dropped table, the pass deletes a file that does not exist beside one of the table's, or checks
  that the local directory is writable.
- **Failed attempts:** None was built. The marker cannot be removed afterwards: that is a deletion too, and another pass may rely on it.
- **Cost:** One more request for each dropped table. An outage that begins between that check and the first deletion still ends the
  retention, since a request without a response may delete.
- **Test:** `GarbageOutcomeTest.aPurgeThatMayDeleteNothingLeavesTheTableRetained`.
