# Another engine's first reuse of a name moved imported values

- **Found by:** An independent tester of the last fixes.
- **Symptom:** After a rename of `a` to `d`, PyIceberg added a column `a`. An imported file then had its values in `a`, in both engines and in 0.2.0.
- **Cause:** That engine moves the name in the name mapping, and Bobbin used the schema of an import only for names that it had reused itself.
- **Fix:** `ReusedNames` finds every name that the table's schemas give to several fields, and the schema of the import decides. Without its
  manifest and snapshot, `MappingSelector` keeps the schemas that best fit the file's names and the field IDs and sizes of its metrics,
  which a rewrite preserves. A column on which those disagree fails with FILE_SCHEMA_MISMATCH.
- **Measured:** Seeded histories on a real cluster, each with 8 to 20 renames, drops and additions among three names, imports, manifest merges
  and expiries. The cells are misread / refused histories. Metrics by the mapping imitate Spark, which was not run.

  | Schema changes by | Importer's metrics | Histories | Before | After | Before, all merged and expired | After, all merged and expired |
  |---|---|---|---|---|---|---|
  | Bobbin and PyIceberg | PyIceberg's | 100 | 23 / 12 | 0 / 0 | 22 / 19 | 0 / 0 |
  | Bobbin and PyIceberg | by the mapping | 100 | 23 / 12 | 0 / 0 | 22 / 19 | 0 / 6 |
  | Bobbin and PyIceberg | none | 100 | 23 / 12 | 0 / 9 | 22 / 19 | 0 / 54 |
  | Bobbin | by the mapping, or none | 80 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 2 |

- **Failed attempts:** The first version refused 12 of the last row's histories, whose reuse began before the table had a mapping.
  `ALTER TABLE` now records such a reuse too (`MappedName.recordUnmappedReuse`).
- **Not covered:** See [removed-schemas-hide-name-reuse](removed-schemas-hide-name-reuse.md) and
  [moved-name-outlives-its-column](moved-name-outlives-its-column.md).
- **Cost:** Of the last column's refusals, 0, 4, 16 and 2 were read correctly before. A table with a reused name has its manifests parsed once
  more, and always with metrics. The schemas of a table with a mapping are compared for each statement. Not timed.
- **Test:** `SchemaHistoryTest.readsAnImportAfterAnotherEngineHasReusedAName`, `readsUndatedFilesByTheirMetricsAndNames`,
  `readsSwappedNamesByTheSizesOfTheirColumns` and `ignoresTheMetricsOfAFieldThatKeepsAReusedNameWithoutAMove`.
  `readsAnUndatedFileAfterBobbinReusedANameBeforeTheFirstImport` fails without `recordUnmappedReuse`.
  `readsAnUndatedFileWithoutMetricsAfterAReuse` shows the refusal, and is expected to fail.
- **Later:** The metadata log is searched, and the expected failure passes. See [written-types-and-names](../written-types-and-names.md).
- **What stays refused:** Where two schemas fit all the remaining evidence, either can be the right one, so only a refusal is safe.
  `readsTheUndatedFilesOfARevertedSecondReuse` is expected to fail.
