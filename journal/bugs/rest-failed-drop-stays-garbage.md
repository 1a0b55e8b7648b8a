# A drop that a REST catalog refused stayed garbage

- **Found by:** An independent tester of garbage collection.
- **Symptom:** `undrop_table` registered a second copy of the live table, and the collector deleted its files once another engine had
  removed its name.
- **Cause:** The record precedes the request, and only the intent was removed after a refusal.
- **Fix:** The coordinator calls the new `WritableCatalog.discardChange` for a change whose logged outcome is a definite failure. That
  writes a tombstone for the key, which cancels its present and later records. After an unknown outcome, the clean-up does the same if the
  table has its name again.
- **Failed attempts:** None was built. Removing the record when the commit call returns a rejection is unsafe without a ledger: a deposed
  leader's rejection does not bind its successor.
- **Cost:** Two empty files for each failed drop, which stay for 100 days. The record goes in the clean-up, which begins when the statement
  ends.
- **Test:** `GarbageOutcomeTest.aDropThatTheServerRefusesLeavesNoGarbage`.
