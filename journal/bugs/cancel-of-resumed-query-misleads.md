# The client's cancel of a resumed query gave a false answer

- **Found by:** An independent tester of the fix for [kills of resumed writes](kill-of-resumed-write-succeeds.md).
- **Symptom:** A `DELETE` of the first `nextUri` got status 204 for a read whose resume went on. For a write, it said that the commit had begun.
- **Cause:** Only the REST API reported the successor.
- **Fix:** The client protocol also answers with status 409 and the ID of the latest run.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ResumeQueryIT.cancelOfTheFirstRunIsRefusedWithTheIdOfItsResume`.
