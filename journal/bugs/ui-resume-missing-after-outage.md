# Resume stayed missing on a page that was opened without a leader

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** The button appeared only after a reload.
- **Cause:** The page stopped refreshing once its query had ended, although only a leader knows whether it has a checkpoint.
- **Fix:** A failed query's page refreshes until the query is known not to be resumable, and any later run has finished. The API reports `resumable: false` for a query that its cluster has forgotten.
- **Cost:** Such a page sends a request every 2 s while it is visible.
- **Test:** `WebUiIT.resumeAppearsWhenALeaderReturns`.
