# The clean-up deleted committed files once their ledger row was gone

- **Found by:** an independent tester of table writes.
- **Symptom:** A write committed, but ended with `COMMIT_OUTCOME_UNKNOWN`. After its row in `bobbin_commits` was deleted, the second
  clean-up deleted its data files.
- **Cause:** A missing ledger row counted as proof that the change had not committed.
- **Fix:** Without a row, the clean-up first finds the table by UUID, or a created one by location. It deletes only if no snapshot has the
  key, and either the sequence numbers show that no later snapshot has expired or no manifest has a file of the change.
- **Cost:** The clean-up of a failed write that has files reads the table, and sometimes its manifests or the catalog's listing.
- **Test:** `FileOwnershipTest.cleanUpKeepsACommitWhoseLedgerRowWasDeleted`.
