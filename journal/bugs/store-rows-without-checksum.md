# A damaged row of the SQLite store overwrote its replica

- **Found by:** An independent tester of the gateway's store repair.
- **Symptom:** Changed bytes inside a value that stayed valid JSON were served, and the next start copied them to the replica.
- **Cause:** SQLite does not verify the content of a row.
- **Fix:** Both files keep the sum of their replicated rows' CRC-32C, which the triggers update. A start, and a running gateway about every 5 s, recomputes it, and the file that matches replaces the one that does not. An update or deletion first compares its row with the replica, so that it cannot copy damage.
- **Failed attempts:** None.
- **Cost:** Each write hashes its row up to three times. The verification pauses 50 times as long as it ran. Neither was measured. An edit with `sqlite3` counts as damage unless the replica is moved away.
- **Open:** Reads are not verified, so damage under a running gateway can be served until the next verification. The history has neither a checksum nor a replica.
- **Test:** `StoreRepairTest`.
