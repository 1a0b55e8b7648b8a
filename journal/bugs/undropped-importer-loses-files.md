# A pass missed an importer that was dropped and restored during its listing

- **Found by:** An independent tester of the changes to garbage collection.
- **Symptom:** A purge deleted the imported file of another catalog's table, which was dropped before the listing of its catalog, and
  restored before the second listing of its records.
- **Cause:** The table was in none of the three listings, and an undrop within the retention canceled only the passes of its own catalog.
- **Fix:** An undrop cancels the passes of all catalogs. Since an outage of another catalog's storage must not stop it, a pass also starts
  again if a tombstone has appeared between its two listings of the records.
- **Failed attempts:** None.
- **Cost:** An undrop lists the records of every catalog.
- **Test:** `IncompleteEvidenceTest.keepsTheFilesOfAnImporterThatIsDroppedAndRestoredDuringTheListing`.
