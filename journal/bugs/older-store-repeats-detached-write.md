# An older store ran a committed or canceled detached write

- **Found by:** An independent tester of the gateway. It was a regression of starting detached statements without their client.
- **Symptom:** After a restore, or with a damaged log of a shared SQLite store, one INSERT committed twice and a canceled one committed.
- **Cause:** Only the store knew that they had left the queue. Gateways that share a file did not compare it with its replica.
- **Fix:** They now [compare and repair](shared-store-not-repaired.md) it when they start. The store also records its file's creation time, or its table's OID in PostgreSQL. If that changes, the waiting detached statements fail with `COMMIT_OUTCOME_UNKNOWN`.
- **Failed attempts:** None. An idempotency key from the queue's ID would not stop the canceled write.
- **Cost:** A move of the store to another machine fails those statements too. Each dispatch pass has one or two more reads.
- **Open:** A snapshot of the disk, a physical PostgreSQL backup or replica, a file that is overwritten in place, and a file system without creation times are not recognized.
- **Test:** `StoreFailureTest`, `SharedPostgresStoreIT`.
