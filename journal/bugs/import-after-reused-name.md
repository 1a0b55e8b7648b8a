# An imported file gave its values to an earlier column of the same name

- **Found by:** The developer of [alter-leaves-name-mapping](alter-leaves-name-mapping.md).
- **Symptom:** After a column was dropped or renamed and its name was used again, a newly imported file had NULL in the new column.
- **Cause:** A name mapping has one field for each name, whenever the file was imported.
- **Fix:** The change records the move of the name with the table's last sequence number, and later files are read with it (`MovedName`).
  An importer may still store the column's bounds under the earlier field, so that field's bounds no longer prune or select files.
- **Failed attempts:** None. Moving the name in the stored mapping was rejected: other engines would at once misread all earlier files,
  and their compaction would store that.
- **Cost:** One table property for each move. A filter on a renamed column whose old name was reused reads all manifests, and is pruned by
  identity partitions and row groups only. Other engines ignore the property.
- **Test:** `SchemaHistoryTest.readsAFileThatIsImportedAfterItsColumnWasAddedAgain`, `ignoresTheMetricsOfAFieldWhoseNameWasReused`.
  `keepsTheValuesOfImportedFilesWhenANameIsReused` expected an error for a later file with both names, and now expects its values.
