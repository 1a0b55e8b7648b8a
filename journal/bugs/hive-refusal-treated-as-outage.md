# A change that the Hive Metastore refused was repeated until the outage timeout

- **Found by:** A developer, from the duration of a test.
- **Symptom:** A refused `DROP COLUMN` failed only after `outage-timeout`.
- **Cause:** Every refusal was repeated, since expired credentials and pending requests pass.
- **Fix:** The refusal of the update itself, or of an endpoint that a REST server lacks, fails at once.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `HiveInteroperabilityIT.commitsOnceDespiteAConflictALostResponseAndADelayedRequest`, which took 300 s longer before.
