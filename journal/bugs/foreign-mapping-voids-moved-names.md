# Imported files showed another column's values after another engine reassigned a reused name

- **Found by:** An independent tester of the Iceberg connector, with random histories of renames and imports.
- **Symptom:** Bobbin reused a column name twice, and PyIceberg reverted the second reuse. Every imported file's column of that name was
  then read as the restored column. Another engine's new column of that name, or its comment on the present one, had the same effect.
- **Cause:** These changes move the name in the stored mapping, and Bobbin then ignored all its recorded moves of that name.
- **Fix:** `FileNameResolver` gives a reused name to the field that had it in the schema of the import, from the file's manifest or
  snapshot. Without both it uses the recorded moves. If the mapping shows that another engine has given the name to a third field since
  the last move before the file, the affected columns fail with FILE_SCHEMA_MISMATCH.
- **Second fix:** A file from the time of another engine's temporary column was still misread once its manifest and snapshot were gone. Its
  metrics now decide, or it is refused. See [foreign-name-reuse-misreads-imports](foreign-name-reuse-misreads-imports.md).
- **Failed attempts:** With manifests alone, merged manifests made 9 of 90 random histories unreadable. Refusing every file without a
  schema was rejected, since ordinary maintenance would make a table unreadable that only Bobbin has altered.
- **Cost:** The manifests of a table with a reused name are parsed once more. After a further change of that name, the table's handle
  lists the IDs of the snapshots that added files.
- **Test:** `SchemaHistoryTest.readsEachFileAfterAnotherEngineRevertedTheSecondReuse`, `refusesTheUndatedFilesOfARevertedSecondReuse` and
  `keepsTheMovesOfANameThatAnotherEngineMapsToItsPresentField`. The second fix has `readsAnUndatedFileOfATemporaryColumnOnlyWithMetrics`.
