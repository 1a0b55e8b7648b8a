# remove_orphan_files deleted a view's metadata

- **Found by:** an independent tester of table writes.
- **Symptom:** A view took the old name of a renamed REST table, and with it the directory. The table's orphan removal deleted the view's
  metadata file.
- **Cause:** A metadata file that did not parse as a table counted as the remains of a killed writer.
- **Fix:** The guard reads only the UUID of each metadata file, whatever its kind or format version, and keeps every file with another UUID.
  If such a table cannot be read, all files stay and the statement warns.
- **Cost:** See [drop-deletes-shared-directory](drop-deletes-shared-directory.md).
- **Test:** `FileOwnershipTest.orphanRemovalKeepsTheViewThatTookTheTablesName`,
  `orphanRemovalKeepsAllFilesBesideMetadataOfALaterFormatVersion`.
