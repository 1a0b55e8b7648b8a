# "Retry" named a canceled attempt

- **Found by:** An independent tester of the web UI.
- **Symptom:** A failed attempt's first retry was canceled and a second one saved; the page named the first.
- **Cause:** `describeRetry` took the first attempt to start.
- **Fix:** It prefers the saved attempt, then a live one.
- **Cost:** None.
- **Test:** `WebUiIT.retryNamesTheSavedAttempt`.
