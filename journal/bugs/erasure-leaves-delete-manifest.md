# An erasure left a partition value in a delete manifest

- **Found by:** an independent tester of table writes.
- **Symptom:** After `DELETE`, `optimize` and `expire_snapshots`, the current snapshot's delete manifest and manifest list had the erased
  partition's value.
- **Cause:** `optimize` rewrote the data manifests that have entries of removed files. The library does not rewrite delete manifests.
- **Fix:** `RemovedEntries` also replaces each such delete manifest by one of its live entries, with their sequence numbers.
- **Cost:** One more manifest write for each of them.
- **Test:** `FileOwnershipTest.optimizeRemovesTheEntriesOfRemovedDeleteFiles`.
