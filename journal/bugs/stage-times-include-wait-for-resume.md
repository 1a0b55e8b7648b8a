# Stage times included the wait for a resume

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** A query of 13.5 s that was resumed after 16 minutes had a stage of 16.1 minutes. Its slot time counted the wait as idle slots, and its timeline lacked the inherited attempts.
- **Cause:** The page and `SlotAccounting` measured from the first inherited start to the last end.
- **Fix:** Both omit the times before the query's creation in which no attempt ran.
- **Cost:** None.
- **Test:** `WebUiIT.stageTimesOmitTheWaitForAResume`, `ResumeQueryTest.slotTimeOmitsTheWaitForTheResume`.
