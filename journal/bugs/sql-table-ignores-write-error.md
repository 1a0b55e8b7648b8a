# `bobbin sql` exited with 0 after a failed write

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** On a full disk, a table of 1,500 rows ended after 478, with exit code 0.
- **Cause:** `PrintWriter` hides errors, and nothing asked for them after the last block or the header of an empty CSV result.
- **Fix:** The last flush is checked too, before the summary.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `SqlSessionTest.failsIfTheLastOutputCannotBeWritten`.
