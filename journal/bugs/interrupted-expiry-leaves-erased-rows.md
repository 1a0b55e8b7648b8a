# A purge missed the files of an expiry whose cluster was lost

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** All coordinators died just after the commit of an expiry, and the cluster started empty. The repeated erasure succeeded, and the erased rows stayed in the storage.
- **Cause:** An expiry's garbage is recorded after its commit, and only the cluster's log knew that this was outstanding.
- **Fix:** An intent in the storage precedes the swap, and is removed once the garbage is recorded (`ExpiryIntents`). `purge_garbage` first records the garbage of its table's intents that have a committed outcome.
- **Failed attempts:** A first version failed every purge of a table with a damaged manifest. Completing an intent without an outcome would take the live files of a copy of the catalog for garbage.
- **Cost:** One write and one deletion for each expiry, and one listing for each purge. Not timed.
- **Not covered:** Without a purge, such files stay until `remove_orphan_files`. So they do if the outcome has left the ledger or a REST table's recent commits, if the storage refused the intent, or if a manifest is damaged.
- **Test:** `ExpiryGarbageTest.aPurgeDeletesTheGarbageOfAnExpiryWithoutARecord`.
