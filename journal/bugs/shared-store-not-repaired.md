# Gateways could not repair a SQLite file that they share

- **Found by:** The developer of the store's replica.
- **Symptom:** With `up --gateways 2`, a corrupt store stayed down until `down` and `up`.
- **Cause:** A file cannot be replaced while another process has it open.
- **Fix:** Each gateway holds a shared lock while it has the store open. One that finds damage creates a request file, all close the store, and the first with the exclusive lock repairs it.
- **Failed attempts:** None.
- **Cost:** A paused gateway delays the repair until it resumes.
- **Test:** `StoreFailureTest.aGatewayRepairsASharedFile`, `StoreRepairTest.repairsARowOfAFileThatTwoGatewaysHaveOpen`.
