# Every resume of a write succeeded once its repetition had committed

- **Found by:** The history check.
- **Symptom:** A keyed `INSERT` failed with a checkpoint, and its repetition committed. Each `resume_query` then returned the row count, although only one call may.
- **Cause:** The answer came from the access check, before the call took the checkpoint.
- **Fix:** One record, `ResumeAnswered`, releases the checkpoint and ends the call. With two records, concurrent calls would both succeed, and a failover between them would fail the only call.
- **Test:** `ResumeQueryIT.resumeReturnsTheResultOfARepetitionUnderItsKey`.
