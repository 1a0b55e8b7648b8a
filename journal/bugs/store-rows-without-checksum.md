# A damaged row of the SQLite store overwrote its replica

- **Found by:** An independent tester of the gateway's store repair.
- **Symptom:** Changed bytes inside a value that stayed valid JSON were served, and the next start copied them to the replica.
- **Cause:** SQLite does not verify the content of a row.
- **Fix:** Both files keep the sum of their replicated rows' CRC-32C, which the triggers update. A start, and a running gateway about every 5 s, recomputes it, and the file that matches replaces the one that does not. An update or deletion first compares its row with the replica, so that it cannot copy damage.
- **Failed attempts:** None.
- **Cost:** Each write hashes its row up to three times. The verification pauses 50 times as long as it ran. Neither was measured. An edit with `sqlite3` counts as damage unless the replica is moved away.
- **Second fix:** Damage under a running gateway was served until the next verification, and damage to the replica gave status 503. Each read of a replicated table now runs on both files, and a statement that finds damage waits for the repair and is repeated. A row of the history has a checksum, and is omitted if it does not match. A read runs three times; the cost was not measured.
- **Third fix:** An independent tester found that an insert reused the rowid of a lost row and overwrote its copy. The trigger now reports that as damage.
- **Test:** `StoreRepairTest`.
