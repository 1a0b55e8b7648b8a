# purge_garbage of an earlier name deleted garbage that the user could not write

- **Found by:** An independent tester of the access rules.
- **Symptom:** A user who could write only the earlier name of a renamed table purged the garbage of its present name.
- **Cause:** The UUID selected all records, and only the name in the call was checked.
- **Fix:** Garbage under another name needs the right to write that name, unless the table has the called name or was dropped under it. The
  call deletes the rest, and fails with `PURGE_INCOMPLETE`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `GarbageOutcomeTest.aPurgeOfAnEarlierNameKeepsTheGarbageOfANameThatTheUserMayNotWrite`.
