# A drop or rename in a copy of a REST catalog removed the evidence of the copy

- **Found by:** An independent tester of the commit receipts, as a lead.
- **Symptom:** A copy lacked a commit to `u`. After it had dropped or renamed `u`, its `DROP` of any other table deleted the original's files.
- **Cause:** The collector removes the receipts of a name without a table, and nothing had compared them with the table before.
- **Fix:** A drop or a rename first compares the table with its receipts, and leaves the marker that stops the collectors.
- **Failed attempts:** None. If another engine drops the table in the copy, the receipt is still lost, since such a drop in the original looks the same.
- **Cost:** One listing, and in claimed storage one load of the table, for each drop or rename in a REST catalog. Not timed.
- **Test:** `DivergedCatalogTest.aCopyThatDropsOrRenamesTheTableWithTheMissingCommitDeletesNothing`. That class skipped its three cases with a ledger in a
  REST catalog. They are now in `CopiedDatabaseTest`, and it skips none.
- **A related lead:** A cluster that may not delete files leaves one empty receipt for each commit, until a cluster with that right commits. That loses
  nothing. Each clean-up read the ledger for each of them, and logged that it had no receipt. It now reads all keys at once
  (`CopiedDatabaseTest.receiptsThatCannotBeDeletedStopNoCollector`).
