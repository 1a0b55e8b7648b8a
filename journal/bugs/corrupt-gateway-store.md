# A corrupt `store.sqlite` lost waiting statements and saved cancels

- **Found by:** The project's own promise check.
- **Symptom:** Acknowledged statements in the queue failed, saved cancels were lost, and an operator had to replace the file.
- **Cause:** The file was the only copy.
- **Fix:** Triggers copy the clusters, rules, queue and cancels to `store-replica.sqlite` within each write. A corrupt store is rebuilt from it and from the readable history, at the start or while the gateway runs. A corrupt replica is rebuilt from the store. The file that the gateways of `up --gateways N` share is repaired only by the next `up`, because it cannot be replaced while other processes have it open.
- **Cost:** A write to those four tables syncs two files.
- **Test:** `StoreRepairTest`.
