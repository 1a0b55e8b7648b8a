# add_files waited for the storage of an unrelated catalog

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** The statement repeated its commit until its time limit. This was a regression of
  [unreadable-importer-loses-files](unreadable-importer-loses-files.md).
- **Cause:** It listed the garbage records of every catalog, and any failure ended the attempt.
- **Fix:** A denied listing is ignored, and another failure stops only an import of files in that catalog's location.
- **Failed attempts:** None.
- **Cost:** If a catalog's table is outside its location, a failed listing and a concurrent deletion can still coincide.
- **Test:** `IncompleteEvidenceTest.anImportDoesNotWaitForTheStorageOfAnUnrelatedCatalog`.
