# A column could not have the generated name of a partition field

**Found by** an independent tester of the SQL statements.

**Symptom.** `CREATE TABLE` refused the column `shipped_day` beside the partitioning `day(shipped)`, and `ADD COLUMN` refused it later.

**Cause.** The library forbids a partition field that has the name of another column, in every spec of the history.

**Fix.** A new field avoids the names of the columns. A change that gives a column the name of an existing field first renames that field
in every spec (`PartitionFieldNames.renameCollidingFields`). Manifests need no change, since readers use the field's ID.

**No fix in a REST catalog.** The server writes the metadata, and the protocol can only add, select and remove specs. A spec with the new
name gets a new ID, the manifests refer to the old one, and the server's library refuses the new schema while the old spec exists. It could
go only with every snapshot that uses it. The statement fails there with an error that names the field.

**Cost.** `"t$partitions"` shows the new name, such as `shipped_day_2`. A write that runs during the change fails with `TRANSACTION_CONFLICT`.

**Test.** `SchemaHistoryTest.givesEachPartitionFieldOfTheHistoryItsOwnName`, `PartitionFieldNameTest`, and an expected failure in
`RestKnownIssuesTest`.
