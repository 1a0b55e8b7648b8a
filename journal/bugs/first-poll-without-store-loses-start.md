# A detached write whose polls found no store never started

- **Found by:** An independent tester of the gateway.
- **Symptom:** The client last saw `RUNNING`, and the write never ran.
- **Cause:** A gateway that could not load the statement recorded nothing.
- **Fix:** It keeps the poll in its data directory, and validates it when the store returns.
- **Failed attempts:** None.
- **Cost:** One write of a local file for each such statement.
- **Test:** `StoreFailureTest.aPollOfAnUnloadedDetachedQueryStartsItAfterAnOutage`.
