# A repeated REST commit was rejected although it had been applied (partly open)

- **Found by:** The developer of [rest-repeated-request-destroys-table](rest-repeated-request-destroys-table.md).
- **Symptom:** An INSERT was applied, its table was dropped, and the repeated request gave TABLE_NOT_FOUND.
- **Cause:** The drop had deleted the metadata file with the key, whose absence counted as proof.
- **Fix:** The drop deletes the new manifest list only if the table had its snapshot, so a missing list makes the outcome unknown. A change
  without a snapshot, such as a comment, has no such file: its history leaves the same state and response as one in which it lost to the
  drop. It is still rejected.
- **Failed attempts:** None. Reporting those as unknown too would make every ALTER TABLE that loses to a drop wait for the commit timeout.
- **Cost:** One request to the storage when a commit finds its table gone.
- **Test:** `RestOutcomeTest.anAppliedInsertIsNotRejectedAfterADrop`; `RestKnownIssuesTest` for the open case.
