# A backup succeeded although a data file was damaged

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `back-up-catalog` exited with 0 for an empty or truncated data file, or one with a flipped bit. A job that then removes older backups removes the last intact copy.
- **Cause:** Only metadata files and manifests were parsed. Data and delete files were copied unchecked.
- **Fix:** Each copy is compared with the size in its manifest. A Parquet file's footer, page headers, pages and page indexes, and each deletion vector, are verified against their
  checksums. The damaged file stays in the backup.
- **Not covered:** Damage that keeps the size of an ORC or Avro file, of a Parquet page without a CRC or of a Puffin footer, and any damage of a statistics file. The manual says so.
- **Failed attempts:** None.
- **Cost:** The backup reads each manifest and each copy once more, without decompressing pages. Not timed.
- **Test:** `CatalogBackupTest.namesADamagedDataOrDeleteFile`.
