# An exception in the scheduler left a commit waiting for its permit

- **Found by:** The simulation.
- **Symptom:** After an injected exception, an `INSERT` waited for 10 minutes and ended with `COMMIT_OUTCOME_UNKNOWN`.
- **Cause:** If a step of `ChangeCommitter.requestPermit` threw, nothing completed the permit.
- **Fix:** The exception fails the permit, and the catalog call is repeated.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `SimulationTest.everySeedKeepsEveryInvariant`, seed 304.
