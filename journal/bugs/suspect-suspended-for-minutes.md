# An innocent query was suspended for minutes after quick failovers

- **Found by:** An independent tester of the memory limits.
- **Symptom:** After eight short terms, a query waited for up to 7 minutes, and one that was being planned for up to 90 s. The promise is 60 s.
- **Cause:** The control period was a multiple of the terms that had made the query a suspect.
- **Fix:** No suspension outlasts the first 45 s of a term. The evidence is now that the failover moves with the resumption: terms alternate between a resumption at their start and one after 45 s, and a trial covers at most 40 s, so no regular fault hits both. A query fails only after three trials alone. A query in planning is also resumed by 45 s, but a failover counts against it only once the term has outlasted the previous one.
- **Failed attempts:** A cap on the control period alone was rejected without a run, since failovers at a longer regular interval would then fail innocent queries.
- **Cost:** An innocent suspect waits 45 s, also where it waited 20 s before. If the cause takes over 15 s, a term has room for two batches, so many suspects take more failovers to separate.
- **Test:** `SuspectTrialsTest`.
