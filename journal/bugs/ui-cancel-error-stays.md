# The error of a cancel outlived the query

- **Found by:** An independent tester of the web UI.
- **Symptom:** A cancel failed for lack of a leader, and its error stayed after the query had ended.
- **Cause:** Only a later successful cancel cleared it.
- **Fix:** The error is shown only while the query is live.
- **Cost:** None.
- **Test:** `WebUiIT.keepsProgressAndARefusedCancelVisibleWithoutALeader`.
