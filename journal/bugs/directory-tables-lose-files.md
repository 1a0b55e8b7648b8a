# The collector deleted the files of the cluster's own hive, delta_lake and files tables

- **Found by:** A reading of the known issues.
- **Symptom:** Such a table on an Iceberg table's directory lost its files after that table's drop or expiry.
- **Cause:** Only Iceberg catalogs counted as references.
- **Fix:** Those catalogs implement `DirectoryCatalog`. Garbage in the directory of one of their tables or partitions waits, as does all
  garbage while one of them fails.
- **Failed attempts:** None.
- **Cost:** Each batch with files to delete lists those catalogs, with all Hive partitions, unless a confirmation excludes the catalog. A
  Delta log that names files outside its directory is not read. A catalog that the cluster lacks [remains
  invisible](registration-in-invisible-catalog.md).
- **Test:** `IncompleteEvidenceTest.garbageWaitsWhileATableOfAFilesCatalogReadsItsDirectory`, and the tests of `findTablesByDirectory` in
  the Hive and Delta connectors.
