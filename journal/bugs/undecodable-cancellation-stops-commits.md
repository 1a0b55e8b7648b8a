# One undecodable saved cancel stopped all commits

- **Found by:** An independent tester of the fixes for cancels and detached statements, as a lead from the code.
- **Symptom:** With an invalid query ID in `pending_cancellation`, no gateway renewed any commit lease.
- **Cause:** The row's exception ended the read that precedes each renewal.
- **Fix:** Such a row is logged once and skipped. A saved cancel that is no valid request is logged and dropped.
- **Cost:** Such a cancel is not delivered.
- **Test:** `StoreFailureTest.anUndecodableCancellationDoesNotStopTheCommitLease`.
