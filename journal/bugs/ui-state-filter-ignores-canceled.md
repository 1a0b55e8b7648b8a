# The state filter disagreed with the displayed state

- **Found by:** An independent tester of the web UI.
- **Symptom:** FAILED listed canceled queries, and CANCELED matched none.
- **Cause:** Only the page derived CANCELED from the error name.
- **Fix:** The API accepts `state=CANCELED` and `excludeCanceled=true`, which the page sends with FAILED. The API's `state=FAILED` is unchanged, because its rows have that state.
- **Cost:** None.
- **Test:** `WebUiIT.stateFilterSelectsTheDisplayedState`.
