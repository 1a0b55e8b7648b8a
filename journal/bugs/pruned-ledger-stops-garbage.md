# The removal of old ledger rows stopped the collector

- **Found by:** An independent tester of the commit receipts.
- **Symptom:** After the documented deletion of old rows of `bobbin_commits`, an idle catalog counted as a copy. This was a regression of
  [copied-database-deletes-original](copied-database-deletes-original.md).
- **Cause:** The row of the last receipt was among them.
- **Fix:** A receipt also has its row's time. A missing row counts only if the ledger has one that is at least as old, as a copy does.
- **Failed attempts:** The manual first asked operators to keep the newest row, which an existing job does not do.
- **Cost:** A copy whose ledger is empty or pruned too is not recognized.
- **Test:** `DivergedCatalogTest.theRemovalOfOldLedgerRowsIsNoDivergence`.
- **Purges:** The same tester found that `purge_garbage` took the expired files of a write without a row for an open write, and failed. It now also
  reads the keys in its expiry records and in the table's earlier versions
  (`CopiedDatabaseTest.aPurgeDoesNotTakeExpiredFilesForAnOpenWriteAfterTheLedgerIsPruned`).
- **Still open:** A reader of the fix showed that loss with a clone of an empty ledger. `CopiedDatabaseTest.aCopyOfAnEmptyLedgerKeepsTheOriginalsFiles` is
  expected to fail. The first version caught it, and stopped every pruned catalog. Untried: keep the last key in a table that operators do not prune.
