# UPDATE, MERGE and optimize gave rows new IDs in format version 3

**Found by** the developer of row changes, who had listed it as a limit in the manual.

**Symptom.** After Bobbin's `UPDATE` and `optimize` of a table with 9,000 rows, Spark 4.1 saw another `_row_id` for every row, and a wrong
`_last_updated_sequence_number`. A reader of changes takes that for 9,000 deletions and insertions.

**Cause.** New data files did not store the two fields, so all their rows inherited new values.

**Fix.** Such a table has the hidden columns `"$row_id"` and `"$last_updated_sequence_number"`, which take the stored value or the inherited
one. The planner passes them to the writer: both for a compacted row, and the ID for an updated one. With the fix, Spark saw the expected
values for all 9,000 rows. Reading the IDs again in the writer, by path and position, was rejected, since it would read every source file twice.

**Cost.** Those files have two more columns. Splits and write plans have new fields, so the format `plan` changed.

**Test.** `7-row-lineage.test` in `WriteScriptTest`.
