# Disabling add_files exposed the imported files

- **Found by:** An independent tester of garbage collection.
- **Symptom:** After the procedure was disabled again, the source's purge deleted the files that a table of another catalog had imported.
- **Cause:** A collector listed another catalog of type `iceberg` only if one of the two had an adoption procedure enabled.
- **Fix:** It lists all the cluster's Iceberg catalogs.
- **Failed attempts:** None.
- **Cost:** An outage of any of them delays the garbage.
- **Test:** `IncompleteEvidenceTest.keepsAnImportAfterItsProcedureIsDisabled`.
