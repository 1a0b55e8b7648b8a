# An attach reported an ended query as running

- **Found by:** The history check of an independent tester, which flagged 20 cancels.
- **Symptom:** The first poll of `attach_query` had the state `RUNNING`, so a finished write seemed to go on after its cancel.
- **Cause:** That response had a fixed state.
- **Fix:** It has the state of the query. The response to the POST, for which the gateway asks no cluster, still has the fixed one.
- **Cost:** None.
- **Test:** `UnattendedQueryIT.attachDoesNotReportAFinishedQueryAsRunning`.
