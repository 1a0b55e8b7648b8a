# A double click on Resume sent two calls

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** The second call failed, and counted as a failed query of the user.
- **Cause:** The button stayed enabled during the call.
- **Fix:** It is disabled until the call fails.
- **Cost:** None.
- **Test:** `WebUiIT.doubleClickOnResumeSendsOneCall`.
