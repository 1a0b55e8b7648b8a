# A write brought back deleted rows after a partition column was dropped

**Found by** an independent tester of writes to shared tables.

**Symptom.** Spark deleted rows with a delete file for a whole partition, and dropped the partition field and its column. After any
`INSERT`, `DELETE` or `optimize` of Bobbin the rows were back, in both engines.

**Cause.** The library binds old partition specs to the current schema. Without the source column the value's type is `unknown`, so each
rewritten manifest stored NULL, and the delete file matched no data file any more.

**Fix.** `StagedTable` lets the library write manifests for a copy of the metadata that still has the dropped columns
(`DroppedPartitionSources`), and then adds the new snapshot to the real metadata.

**A failed first attempt** took the types from earlier schemas only, and refused the write if those had expired. Its test showed a second
bug: such a table was already *read* without its deletes, because `ManifestScanner` assumed a timestamp, and partitions of the wrong type
compare as unequal. Both paths now take the type from the manifests' headers (`ManifestScanner.findOtherFields`), and nothing is refused.

**Cost.** A commit to such a table serializes and parses its metadata once more. The time was not measured.

**Tests.** `DeleteFileTest.keepsDeletesOfAPartitionWhoseColumnWasDropped` and `keepsDeletesOfAPartitionWhoseSchemasHaveExpired`.
