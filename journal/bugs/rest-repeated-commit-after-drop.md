# A repeated REST commit was rejected although it had been applied

- **Found by:** The developer of [rest-repeated-request-destroys-table](rest-repeated-request-destroys-table.md).
- **Symptom:** An INSERT or an ALTER TABLE was applied, its table was dropped, and the repeated request gave TABLE_NOT_FOUND.
- **Cause:** The drop had deleted the metadata file with the key, whose absence counted as proof.
- **Fix:** The drop deletes the new manifest list only if the table had its snapshot, so a missing list makes the outcome unknown. For a
  change without a snapshot, the missing table alone does. Such a change loads the table after its fence, and
  is rejected without a request if the table is gone.
- **Failed attempts:** The first fix left out changes without a snapshot, so that an ALTER TABLE that loses to a drop would not wait for the
  commit timeout. The second looked for the files of its base, which a deletion can remove after the new metadata file.
- **Cost:** Up to two requests to the storage when a commit finds its table gone. An ALTER TABLE whose table is dropped during
  its request ends with COMMIT_OUTCOME_UNKNOWN.
- **Test:** `RestOutcomeTest.anAppliedInsertIsNotRejectedAfterADrop`, `anAppliedAlterationIsNotRejectedAfterADrop` and
  `anAlterationIsRejectedIfItsTableIsDroppedBeforeItsRequest`.
