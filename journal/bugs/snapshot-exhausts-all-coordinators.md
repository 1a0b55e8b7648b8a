# A snapshot exhausted the heap of all coordinators

- **Found by:** An independent tester of resource limits.
- **Symptom:** About 300 statements of 600,000 Chinese characters, all within `query.statement-memory`, ended the three coordinators at the same snapshot.
- **Cause:** `SnapshotStore` encoded the state into one array and kept the previous one. The quota counted characters.
- **Fix:** Snapshots are streamed in both directions. The copy from which a damaged snapshot is restored is a file. `HeapSizes` counts bytes.
- **Failed attempts:** None. Taking a new snapshot instead of keeping a copy was rejected: it needs a commit, which a leader whose only follower needs the snapshot cannot make.
- **Cost:** Each snapshot is written twice, once without a sync, and takes its size again on disk.
- **Test:** `SnapshotStoreTest`, `StatementQuotaTest.statementsCountInBytes`.
