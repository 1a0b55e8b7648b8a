# A zeroed sector of the store was not repaired

- **Found by:** An independent tester of the gateway.
- **Symptom:** Rules were lost in both files, or a waiting statement got 404. One changed header byte of the replica stopped the gateway or its writes.
- **Cause:** SQLite reads zeroed cells without an error, and reports a damaged format version as an unsupported or read-only file.
- **Fix:** The verification of the checksums also runs SQLite's integrity check on the replicated tables and their indexes. Both header fields count as corruption.
- **Failed attempts:** None.
- **Cost:** The verification reads the indexes too.
- **Test:** `StoreRepairTest`.
