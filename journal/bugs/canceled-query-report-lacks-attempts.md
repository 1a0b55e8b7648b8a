# A canceled query briefly had no CPU time and no attempts

- **Found by:** An independent tester of the web UI.
- **Symptom:** For 10 to 20 ms after a cancel the API gave the ended state with neither, and a page that read it stopped refreshing.
- **Cause:** The leader logs the ends of the live attempts after the query's end, and reports used only the applied log.
- **Fix:** Reports and listings of an ended query include the attempts whose outcomes are proposed and not yet applied, whatever ended the query.
- **Cost:** None.
- **Test:** `QueryReportTest.firstReportOfACanceledQueryHasItsAttemptsAndCpuTime`.
