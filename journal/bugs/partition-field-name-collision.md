# A column could not have the generated name of a partition field

**Found by** an independent tester of the SQL statements.

**Symptom.** `CREATE TABLE` refused the column `shipped_day` beside the partitioning `day(shipped)`, and `ADD COLUMN` refused it later.

**Cause.** The library forbids a partition field that has the name of another column, in every spec of the history.

**Fix.** Partly fixed: a new field avoids the names of the columns. Adding or renaming a column to such a name is still refused. Iceberg
has no update that renames a field in an earlier spec, so a REST catalog cannot make that change; rewriting the metadata in the other
catalog types has not been tried.

**Cost.** None.

**Test.** `SchemaHistoryTest.givesEachPartitionFieldOfTheHistoryItsOwnName`. `addsAColumnWithTheNameOfAPartitionField` is expected to fail.
