# A second resume did not name the query that had the write

- **Found by:** An independent tester of resumed queries.
- **Symptom:** If a checkpoint was older than `query.result-retention`, a second call got `NOT_FOUND` while the first committed.
- **Cause:** Only its checkpoint kept the failed query, so it expired when that was adopted.
- **Fix:** A resumed query has the ID of its successor. It stays for `query.resume-retention` after the resume, and while that successor exists.
- **Failed attempts:** None.
- **Cost:** The coordinators keep the status of such a query for 12 hours more. The `log` format has a new version.
- **Test:** `ResumeQueryTest.failedQueryNamesItsSuccessorUntilBothHaveExpired`.
