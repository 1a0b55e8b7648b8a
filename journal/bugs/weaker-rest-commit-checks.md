# Two checks of REST commits had become weaker

- **Found by:** A reviewer of the tests.
- **Symptom:** `IcebergCommitTest` expected an exception after status 500 or 504 for an applied commit, and after a delayed rename. In 0.2.0
  both calls returned.
- **Cause:** The test server of 0.2.0 set the status after the servlet had sent the real response, so the client never saw it. In the
  rename's case, the table is renamed by the successor and then dropped. Release 0.2.0 returned TABLE_NOT_FOUND, which promises that the
  rename had no effect, and the test did not look at the result.
- **Fix:** After a lost response, the call looks at its target once and returns the outcome that it finds, so the first check is as it was.
  The second stays: a rename and then a drop leave the same catalog as a drop alone, so any definite outcome is false in one of the two.
- **Failed attempts:** None.
- **Cost:** One request after a lost response.
- **Test:** `IcebergCommitTest.commitsOnceIfTheResponseToASuccessfulCommitIsAnError`. `RestOutcomeTest` now fails that look-up too, to reach
  the same states as before.
