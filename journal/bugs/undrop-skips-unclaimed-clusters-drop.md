# undrop_table skipped the drop of a cluster without a claim

- **Found by:** An independent tester of two clusters.
- **Symptom:** In a REST catalog, the call restored an earlier table without an error.
- **Cause:** Without a ledger, such a record may be that of a copy, and it was skipped silently.
- **Fix:** The call fails, and names the cluster, the record and both remedies. Only a ledger lets it skip a record.
- **Failed attempts:** None.
- **Cost:** The call needs that cluster to join the claim.
- **Test:** `GarbageOutcomeTest.undropNeverSkipsTheDropOfAClusterWithoutAClaim`.
