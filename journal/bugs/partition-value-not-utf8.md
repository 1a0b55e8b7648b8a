# A partition value that is not UTF-8 was stored as another value

**Found by** an independent tester of writes to shared tables.

**Symptom.** Latin-1 bytes in a text column that partitions a table made filters miss rows, and a `DELETE` removed rows that did not match.

**Cause.** The data file kept the bytes, but the manifest got the decoded text with replacement characters, which pruning took for the
column's value.

**Fix.** Iceberg stores text partition values as Unicode, so there is no right value to store. `PartitionIndex` fails the write with
`CONSTRAINT_VIOLATION`, and names the value and the conversion.

**Cost.** Such a write is refused. The check runs once for each partition of a task. Tables that already have such partitions must be copied
with a scan that has no filter.

**Test.** `SchemaHistoryTest.refusesAPartitionValueThatIsNotUtf8`.
