# A delayed REST rename left a newer table under a temporary name

- **Found by:** the project's own review, which had recorded it as a limit.
- **Symptom:** The first request of a finished drop or rename arrived late. It moved a newer table to `bobbin_moving_*`, where SQL could not
  open it.
- **Cause:** A rename has no condition, and nothing undid it after the clean-up.
- **Fix:** The temporary name has the time and digests of the source name and the expected UUID. A look-up that misses a name renames the
  table back if it has another UUID, or has been there for a minute. The clean-up undoes such a move, where it used to complete it.
- **Cost:** Each look-up of a missing table or view lists the schema. Other engines miss the table until Bobbin looks for it.
- **Test:** `RestOutcomeTest.findsALaterTableThatADelayedRequestHasRenamed`.
