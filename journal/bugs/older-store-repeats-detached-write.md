# An older store ran a committed or canceled detached write

- **Found by:** An independent tester of the gateway. It was a regression of starting detached statements without their client.
- **Symptom:** After a restore, or with a damaged log of a shared SQLite store, one INSERT committed twice and a canceled one committed.
- **Cause:** Only the store knew that they had left the queue. Gateways that share a file did not compare it with its replica.
- **Fix:** They now [compare and repair](shared-store-not-repaired.md) it when they start. The store also records its file's creation time, or its table's OID in PostgreSQL. If that changes, the waiting detached statements fail with `COMMIT_OUTCOME_UNKNOWN`.
- **Second fix:** For a snapshot, which keeps the store's identity: each gateway keeps the IDs of the last 10,000 detached statements that left the queue in its data directory, and fails one that waits again. A waiting detached statement also has its ID as its default `idempotency_key`.
- **Failed attempts:** An independent tester found that the key failed `try(?)` with an invalid parameter, because the statement's digest evaluated it. The digest now has the error's name.
- **Cost:** A move of the store to another machine fails those statements too. Each dispatch pass has one or two more reads. Such a write leaves a table property for 8 days.
- **Open:** A snapshot of the store together with every gateway's data directory, restored within `gateway.queue.timeout`, still starts a statement that was canceled since, or repeats one that stores no key. Such a cancel has left no record anywhere, so the restore cannot be told from a restart.
- **Test:** `StoreFailureTest`, `SharedPostgresStoreIT`.
