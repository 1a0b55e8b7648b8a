# A collection that deleted nothing blocked undrop_table

- **Found by:** An independent tester of garbage collection.
- **Symptom:** After a purge that failed, or a pass during an outage of another catalog, `undrop_table` reported the files as no longer
  retained although all existed. The collector later completed the failed purge within the retention.
- **Cause:** The permanent `.deleting` marker preceded the listing of the catalogs, and stayed when the listing deferred the record.
- **Fix:** A pass now has a marker of its own, which precedes its listing and which it removes. An undrop writes its record, cancels all
  passes by deleting their markers, and then looks for `.deleting`. The pass writes `.deleting` directly before the first deletion, and then
  looks for its own marker. A record that is being purged retains its files until it is removed, and a purge repeats its deferred records
  after it has removed a drop.
- **Failed attempts:** None was built. Writing only the late marker loses an undrop that completes between the listing and the marker. A
  marker that only its pass may remove blocks the undrop after a kill.
- **Cost:** One more file for each batch, two existence checks for each record, and one listing of the records for each dropped table, since
  the undrop of 0.4.0 cancels no pass. A storage failure between the marker and the first deletion still ends the retention.
- **Test:** `GarbageOutcomeTest.aPurgeThatDeletesNothingLeavesTheTableRetained`,
  `PausedCoordinatorTest.aCollectionDeletesNoFileOfARestoredTable`.
