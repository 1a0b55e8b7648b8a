# The removal of old ledger rows stopped the collector

- **Found by:** An independent tester of the commit receipts.
- **Symptom:** After the documented deletion of old rows of `bobbin_commits`, an idle catalog counted as a copy. This was a regression of
  [copied-database-deletes-original](copied-database-deletes-original.md).
- **Cause:** The row of the last receipt was among them.
- **First fix:** A receipt also has its row's time. A missing row counts only if the ledger has one that is at least as old, as a copy does.
- **Failed attempts:** The manual first asked operators to keep the newest row, which an existing job does not do.
- **Its cost:** A copy whose ledger is empty or pruned too is not recognized.
- **Test:** `CopiedDatabaseTest.theRemovalOfOldLedgerRowsIsNoDivergence`.
- **Purges:** The same tester found that `purge_garbage` took the expired files of a write without a row for an open write, and failed. It now also
  reads the keys in its expiry records and in the table's earlier versions
  (`CopiedDatabaseTest.aPurgeDoesNotTakeExpiredFilesForAnOpenWriteAfterTheLedgerIsPruned`).
- **Regression:** A reader of the fix showed that loss with a clone of an empty ledger, whose own rows are all later than the receipt, as after a pruning.
  The times also took a pruning for a copy if a commit followed in the same second.
- **Fix:** The ledger cannot tell the two apart, so the times are gone. The clean-up inserts the key into `bobbin_receipts`, which operators do not prune,
  before it creates the receipt, and deletes the earlier keys after their receipts. A receipt whose key is in neither table shows a copy, unless a second
  listing shows that a later commit has replaced it.
- **Not built:** A row of `bobbin_commits` with a time in the future, which a `DELETE` without a condition removes, and a row in Iceberg's own tables under
  another catalog name, which would make an emptied catalog look absent to 0.4.0.
- **Cost:** Two more small writes to the database in each clean-up, outside the statement's time. Not timed. If the user may not use the new table, the
  deletion of the ledger's newest row makes garbage wait for a new claim.
- **Test:** `CopiedDatabaseTest.aCopyOfAnEmptyLedgerKeepsTheOriginalsFiles`, which now restores a real copy of the file, and
  `aReceiptThatIsReplacedAfterItsListingIsNoDivergence`.
