# A repair hid that the store was a restored backup

- **Found by:** An independent tester of the gateway's fixes.
- **Symptom:** A detached DELETE that was canceled after the backup waited to run again.
- **Cause:** A rebuilt store had no recorded identity. The manual's `DELETE FROM queued_query` also counted as damage, so the replica undid it.
- **Fix:** The replica records its own creation time, and a store that is rebuilt from a copied replica is marked as restored. The manual's step moves the replica away.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `StoreRepairTest.marksARebuiltStoreOnlyIfItsReplicaIsACopy`.
