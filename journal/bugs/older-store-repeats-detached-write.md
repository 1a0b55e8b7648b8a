# An older store ran a committed or canceled detached write

- **Found by:** An independent tester of the gateway. It was a regression of starting detached statements without their client.
- **Symptom:** After a restore, or with a damaged log of a shared SQLite store, one INSERT committed twice and a canceled one committed.
- **Cause:** Only the store knew that they had left the queue. Gateways that share a file did not compare it with its replica.
- **Fix:** They now [compare and repair](shared-store-not-repaired.md) it when they start. The store also records its file's creation time, or its table's OID in PostgreSQL. If that changes, the waiting detached statements fail with `COMMIT_OUTCOME_UNKNOWN`.
- **Second fix:** For a snapshot, which keeps the store's identity: each gateway keeps the IDs of the last 10,000 detached statements that left the queue in its data directory, and fails one that waits again. A waiting detached statement also has its ID as its default `idempotency_key`.
- **Failed attempts:** An independent tester found that the key failed `try(?)` with an invalid parameter, because the statement's digest evaluated it. The digest now has the error's name.
- **Cost:** A move of the store to another machine fails those statements too. Each dispatch pass has one or two more reads. Such a write leaves a table property for 8 days.
- **Third fix:** A snapshot of the store together with every data directory still started such a statement. The gateways now copy those IDs to every cluster's log, as tombstones: before they acknowledge a cancel or start a statement, and again for each new leader. A cluster refuses to register a statement that has one. It keeps the latest 20,000. This costs a log entry in each cluster for each detached statement that waited, and up to 3 s for its cancel while a leader stalls.
- **Open:** The statement still starts on a cluster that was emptied or restored too, or had no leader between the cancel and the loss of the gateways' disks. That cluster and the gateways then hold no record of it, so they cannot tell the restore from a restart, which the queue must survive.
- **Test:** `StoreFailureTest`, `SharedPostgresStoreIT`, `ClusterStateTest`, `UnattendedQueryIT`.
- **Closed later:** With [one owner](../one-owner.md), only the submitter's poll starts a statement, and the detection of restores is gone.
