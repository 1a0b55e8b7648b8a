# The web UI showed a resumed and committed write only as failed

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** A search for the text of an `INSERT` found only its `FAILED` run, as for a write that never committed. The resumed run showed neither the statement nor the row count.
- **Cause:** Nothing in the API linked the runs.
- **Fix:** `ResumeLinks` finds the links in the history's calls of `resume_query` that have adopted work. The search and the report have `latestRun`, and the report `firstRun`. A cluster's report adds `successorId` and `updateCount`.
- **Failed attempts:** A table of links and a stored row count were rejected: they need a new version of the store, and would not cover the history that exists.
- **Limit:** The row count ends with the cluster's copy of the result. A search reads at most 5,000 calls of a user, of up to 2,000 characters. A call with a computed ID is linked only from the failed query's page, while its cluster knows it.
- **Cost:** One more read of the history for each user who has a failed query with work among the results. Not measured.
- **Test:** `ResumeQueryIT.pagesShowThatAFailedWriteWasResumedAndCommitted`, `WebUiIT.historyLinksAFailedQueryToItsLatestRunAfterBothHaveExpired`.
