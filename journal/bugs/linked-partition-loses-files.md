# The collector deleted files that a files table read through a link

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** A partition or a file of a `files` table was a symbolic link into an Iceberg table, whose purge deleted the target.
- **Cause:** Only the table's own directory counted as a reference.
- **Fix:** The catalog walks each local table, and also reports the linked directories and the parents of the linked files.
- **Failed attempts:** None.
- **Cost:** Each batch with files to delete walks the local `files` catalogs. Links below a Hive or Delta table are not followed.
- **Test:** `IncompleteEvidenceTest.garbageWaitsWhileATableOfAFilesCatalogReadsItsDirectory`.
