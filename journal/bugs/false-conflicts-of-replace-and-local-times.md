# Two causes of a false TRANSACTION_CONFLICT

- **Found by:** A reading of the code.
- **Symptom:** CREATE OR REPLACE of a table from itself failed after a concurrent `optimize`. A comparison of a local column with an instant
  within two days of a change of the offset pruned nothing, so it conflicted with every write.
- **Cause:** The replacement compared snapshot IDs, and the filter was dropped where the cast might not preserve order.
- **Fix:** A chain of `replace` snapshots counts as the same rows. The filter is exact except for the local times between the two offsets.
  An IN list with an instant in that hour still prunes nothing.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `ConcurrentStatementTest`, `IcebergFiltersTest`.
