# A repeated record made undrop_table restore an earlier version

- **Found by:** An independent tester who checked clients' histories under faults.
- **Symptom:** After `DROP`, `undrop_table`, `INSERT` and `DROP`, the next `undrop_table` lost the inserted row, if a former leader or a
  returning cluster had recorded the first drop again.
- **Cause:** The undrop deleted the record, the repetition wrote it with the present time, and that time ordered the drops.
- **Fix:** The undrop leaves a tombstone for the drop's key. Drops are ordered by their intents, which precede their swaps and now stay as
  long as their records. The retention still counts from the record. If a cluster is lost between a drop's commit and its record, any other
  one writes the record from the ledger.
- **Failed attempts:** None.
- **Cost:** A drop lists the records once, and writes and deletes one more marker.
- **Test:** `PausedCoordinatorTest.aLateDropDoesNotReturnAfterItsUndrop`,
  `GarbageOutcomeTest.aDropOfALostClusterIsRestoredBeforeAnEarlierOne`.
