# A dump from 0.2.0 missed the upgraded original's marker

- **Found by:** An independent tester of the fixes for lost data.
- **Symptom:** `DROP TABLE` in a dump with its own `location` destroyed the original's table, if another engine had created the tables, or
  if old ledger rows were deleted between the dump and the upgrade.
- **Cause:** The original's root was derived only from Bobbin's directory names, and a marker counted only with a shared ledger key.
- **Fix:** The search covers every directory above a table. A marker above a table that is outside the catalog's own `location` needs no
  shared key. An original with an empty ledger writes a marker too. A marker also lists the metadata directories of the original's tables
  and views, and counts for any database that has one of them.
- **Failed attempts:** Markers beside the tables of a catalog that has none in its `location` were built. They passed the open test below, but
  a dump that is upgraded first, as in a rehearsal, wrote them too, and the original then kept the files of its dropped tables
  (`anOriginalWithNoTableInItsLocationDeletesFilesAfterTheUpgradeOfItsDump`). Accepting every marker was rejected, since unrelated catalogs of
  one name may share or nest their locations.
- **Cost:** One listing for each of those directories at the first commit after the upgrade. An unrelated catalog of the same name with a
  table in the marked warehouse counts as a copy until its row is deleted.
- **Why the rest has no fix:** A dump with no table below the original's `location` stays unrecognized. Its test and that of the rehearsal
  start from two equal databases and differ only in the files' names, yet one must keep the files and the other delete them.
- **Test:** `CopiedDatabaseTest.aDumpOfTheSecondReleaseKeepsTheFilesWithoutASharedLedgerRow`, `aDumpOfTheSecondReleaseKeepsTheTableOfAnotherEngine`,
  `aDumpWithTheSameLocationKeepsTheFilesWithoutASharedLedgerRow`; `aDumpKeepsTheFilesOfAnOriginalWithNoTableInItsLocation` is expected to fail.
- **Since then:** A [collector with claims](../garbage-collection.md) has replaced this design, and its tests are no longer expected to fail.
