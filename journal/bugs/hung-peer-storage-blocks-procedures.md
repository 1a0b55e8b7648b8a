# Procedures waited for the storage of an unrelated catalog that sent no response

- **Found by:** The list of known issues.
- **Symptom:** `undrop_table`, `add_files`, `migrate` and `register_table` waited over 100 s in one catalog while the S3 store of another was silent.
  This was a regression.
- **Cause:** Each canceled the deletion passes of every catalog. [The first fix](other-catalog-outage-hangs-add-files.md) ignored a failure, which a
  silent store gives only after `s3.outage-timeout`.
- **Fix:** A statement calls only the stores whose location has its files. A collector that is about to delete files outside its own location first
  writes a notice into every other store, and a statement that finds one for its directories calls all stores. An undrop within the retention calls
  none. This also closes the race that the first fix had left.
- **Failed attempts:** None was built. A short timeout for the other stores would have let a slow store delete files that a statement had just
  imported.
- **Cost:** One more listing of the statement's own store. A deletion outside its catalog's location writes and removes one file in each other
  catalog; the notice of a record that an undrop or an operator removes stays. Not timed.
- **Test:** `HungPeerCatalogTest.aProcedureDoesNotWaitForTheStorageOfAnUnrelatedCatalog`,
  `IncompleteEvidenceTest.anImportConflictsWithADeletionOutsideTheLocationOfItsCatalog`.
