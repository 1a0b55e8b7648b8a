# A damaged store that SQLite accepted overwrote its intact replica

- **Found by:** An independent tester of the gateway's store repair.
- **Symptom:** With a damaged `store.sqlite-wal`, or a `store.sqlite` that was missing or one byte long, the gateway started without acknowledged clusters, rules and queued statements, and erased them from the replica. Zero bytes in a JSON value started no repair either.
- **Cause:** SQLite reports none of these, and each start copied the store to the replica without checking which was newer.
- **Fix:** Both files count the changes of the replicated rows. A start rebuilds the store if it is missing or empty, has the lower count, or has the same count and more values that are not JSON. The store of an older release has no count and may be the newer file after a downgrade, so it is used, and the replica is kept under another name.
- **Later:** [Checksums](store-rows-without-checksum.md) replaced the count of invalid JSON values.
- **Cost:** A replicated write changes one more page in each file, and a start parses the replicated JSON values. Neither was measured. To restore only `store.sqlite` or to start empty, an operator must also move the replica away.
- **Test:** `StoreRepairTest`. Its `aStoreThatWasMovedAwayStartsEmpty` asserted the loss, and is now `rebuildsAMissingStore`.
