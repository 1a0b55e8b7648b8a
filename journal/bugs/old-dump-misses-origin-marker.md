# A dump from 0.2.0 missed the upgraded original's marker (partly open)

- **Found by:** An independent tester of the fixes for lost data.
- **Symptom:** `DROP TABLE` in a dump with its own `location` destroyed the original's table, if another engine had created the tables, or
  if old ledger rows were deleted between the dump and the upgrade.
- **Cause:** The original's root was derived only from Bobbin's directory names, and a marker counted only with a shared ledger key.
- **Fix:** The search covers every directory above a table. A marker above a table that is outside the catalog's own `location` needs no
  shared key. An original with an empty ledger writes a marker too.
- **Failed attempts:** None. Accepting every marker was rejected, since unrelated catalogs of one name may share or nest their locations.
- **Cost:** One listing for each of those directories at the first commit after the upgrade. An unrelated catalog of the same name with a
  table in the marked warehouse counts as a copy until its row is deleted.
- **Still open:** A dump with no table below the original's `location`, and one with that `location` but without the marker's key. Markers
  beside the tables were rejected: a copy that is upgraded first, as in a rehearsal, would write them and stop the original's deletions.
- **Test:** `CopiedDatabaseTest.aDumpOfTheSecondReleaseKeepsTheFilesWithoutASharedLedgerRow`, `aDumpOfTheSecondReleaseKeepsTheTableOfAnotherEngine`,
  and two expected failures.
