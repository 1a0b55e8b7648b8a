# A repeated REST request created a table again

- **Found by:** a review of the code.
- **Symptom:** The library repeated an applied `CREATE TABLE AS` after the table had been renamed or dropped. The name then had a second
  table with the same files, or with none.
- **Cause:** The repetition has the same UUID, and is the first table that the statement sees, so the marker of the first UUID did not
  expose it.
- **Fix:** An unchanged table with the change's snapshot is also a repetition if its manifest list is gone, or if another entry of the
  catalog has that snapshot. Only its name is dropped.
- **Cost:** A listing of the metadata directory for each creation.
- **Test:** `RestOutcomeTest.removesATableThatARepeatedRequestCreatedAgain`.
