# The kill of a resumed write was acknowledged, and the write committed

- **Found by:** An independent tester of resumed queries.
- **Symptom:** A kill by the ID of the failed `INSERT` got status 204, while the resumed run committed 99,996 rows.
- **Cause:** A query whose stages were adopted counted as failed without an effect.
- **Fix:** A kill or a cancel of such a query is refused with status 409 and the ID of the latest run.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ResumeQueryTest.killOfAResumedWriteIsRefusedWithItsLatestRun`.
