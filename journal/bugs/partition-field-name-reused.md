# A new partition field took the name of an earlier one

**Found by** an independent tester of writes to shared tables.

**Symptom.** After `bucket(id, 4)` was changed to `bucket(id, 8)`, Spark could not read the metadata tables or rewrite the manifests.

**Cause.** Both fields had the library's default name, `id_bucket`.

**Fix.** `PartitionFieldNames` keeps the name of a field that returns, and otherwise adds a number to a name that the history has. Tables
that already have two such fields keep them.

**Cost.** None.

**Test.** `SchemaHistoryTest.givesEachPartitionFieldOfTheHistoryItsOwnName`.
