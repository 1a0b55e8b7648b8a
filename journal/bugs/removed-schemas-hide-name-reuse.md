# Imported values moved after another engine reused a name and removed the earlier schemas

- **Found by:** The developer of [foreign-name-reuse-misreads-imports](foreign-name-reuse-misreads-imports.md).
- **Symptom:** Spark imported a file, renamed `a` to `d` or dropped it, added `a`, and expired with `clean_expired_metadata`. The file's values
  then appeared in the new column, also in a struct.
- **Cause:** Only the table's schemas revealed a reuse.
- **Fix:** If a table with a name mapping has lost schemas, each split has the column sizes of its manifest entry, which keep the field IDs
  of the import. If the mapping gives a column of such a size to another field, both fields fail with FILE_SCHEMA_MISMATCH
  (`MappingSelector.findContradictedFieldIds`).
- **Measured:** Seeded histories on a real cluster, after which the manifests were merged, the snapshots expired and the unused schemas
  removed. The cells are right / misread / refused histories. Half have PyIceberg's metrics, and half have metrics by the mapping.

  | Schema changes by | Before | After |
  |---|---|---|
  | Bobbin and PyIceberg | 40 / 20 / 20 | 40 / 0 / 40 |
  | Bobbin | 80 / 0 / 0 | 80 / 0 / 0 |

- **Why the rest has no fix:** Once its manifest is rewritten, a file without column sizes has the same entry, mapping and schema as one that
  was imported after the reuse, which must be read with other values. The same holds for columns of equal size that have exchanged names.
- **Not covered:** Before that rewrite, the manifest's header still has a schema. It is not used, since an importer can write field IDs of its
  own there, and the table has no schema left to check them against. A split has the sizes of only 100 fields, to bound its memory.
- **Failed attempts:** None. Reading the columns by their sizes was rejected, since columns of one fixed-width type often have equal sizes.
- **Cost:** Such a table's manifests are always read with metrics, and each file takes 12 bytes of heap for each size, besides its encoded
  splits. Not timed. The refused columns need a new import.
- **Test:** `SchemaHistoryTest.refusesTheColumnsOfAReuseWhoseSchemasWereRemoved`, `readsALaterImportOfAReuseWhoseSchemasWereRemoved` and
  `readsMetricsByTheMappingAfterTheSchemasOfAMoveWereRemoved`. `readsAFileWithoutMetricsAfterTheSchemasOfAReuseWereRemoved` is expected to fail.
- **Later:** The guess from sizes is deleted, and the expected failure passes. See [written-types-and-names](../written-types-and-names.md).
- **What stays refused:** Once the metadata log has lost the schemas too, the sizes show a contradiction but not the right columns.
  `readsTheColumnsOfAReuseWhoseSchemasAndMetadataLogWereRemoved` is expected to fail.
