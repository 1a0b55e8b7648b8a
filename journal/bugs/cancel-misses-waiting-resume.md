# The cancel of a failed write was confirmed, and its queued resume committed

- **Found by:** An independent tester of the operator's tools and the gateway.
- **Symptom:** `POST /api/v1/queries/ID/cancel` got status 204 while a `resume_query` of that ID waited for admission. The write then committed.
- **Cause:** A failed query gets its successor only at the admission of the resume. Until then the cancel saw an ordinary failure and, unlike a kill, left the checkpoint.
- **Fix:** That cancel releases the checkpoint as a kill does, so the log orders it and the resume.
- **Failed attempts:** Doing the same for the client protocol's `DELETE` was rejected without a run. A client may send it when it closes a statement that has failed, which must not
  destroy the checkpoint that its error names.
- **Cost:** A cancel that arrives just after a resumable failure gives up its saved work.
- **Test:** `ResumeQueryIT.confirmedCancelOfAFailedQueryReleasesItsCheckpoint`.
