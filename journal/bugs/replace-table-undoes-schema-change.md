# A replacement undid a concurrent `ADD COLUMN`

- **Found by:** An independent tester of writes to Iceberg tables.
- **Symptom:** `ADD COLUMN` succeeded during `CREATE OR REPLACE TABLE t AS SELECT * FROM t`, and the table then lacked the column.
- **Cause:** The commit compared only rows, and the field IDs of its own files.
- **Fix:** A replacement that reads its table conflicts with any change of the schema since it read it.
- **Failed attempts:** None.
- **LIKE:** `CREATE OR REPLACE TABLE t (LIKE t)` had the same bug. The planner now counts it as a read of `t` (`ReplacementConflictTest`).
- **Cost:** That statement also conflicts with a concurrent change of the rows.
- **Test:** `TableChangeTest.aReplacementThatReadsItsTableConflictsWithANewColumn`.
