# `up` renewed a claim although a catalog that shares its files was missing

- **Found by:** An independent tester of the operator's tools, as a lead.
- **Symptom:** One `up` without `--config` claimed the default warehouse again. A `DROP` there then deleted files that the omitted catalog had registered or
  imported, although no operator had made a claim.
- **Cause:** For the type `iceberg`, the renewal asked only whether an earlier start had made the claim.
- **Fix:** Each start records its catalogs that have, or have had, `register_table` or `add_files` enabled. A claim is renewed only if those of its start are present.
- **After an upgrade:** An independent tester found that the lines of 0.4.0 counted as having no such catalog. They now get those of the last start's configuration
  (`theFirstStartAfterAnUpgradeWithoutAnImporterHasNoClaim`; only the one in `GarbageCollectionIT` shows that `up` does so).
- **A procedure that 0.4.0 had disabled again:** An independent tester found that such a catalog was missed. Every Iceberg catalog of that last start now counts, so the
  first removal of one needs a `warehouse claim`.
- **Another catalog under the same name:** A tester's lead, which the test confirmed. Only names were compared, and the type `iceberg` bound its claim to whatever
  database the importer had at that start. An importer is now recorded with a hash of its address or directory, and its binding is kept, as that of a JDBC catalog's
  own claim was. After a restart of such an importer's PostgreSQL server, garbage therefore waits for a `warehouse claim`. The tests are
  `aStartWithAnotherCatalogUnderTheNameOfAnImporterHasNoClaim` and `theClaimOfALogStaysBoundToTheDatabaseOfAnImporter`.
- **Not built:** Requiring every earlier catalog would stop the collector of each user who has once tried a catalog. What other engines register in an omitted
  catalog therefore stays [unprotected](registration-in-invisible-catalog.md).
- **Cost:** After such a catalog is removed or renamed for good, the warehouses need one `warehouse claim`.
- **Test:** `LocalClaimsTest.aStartWithoutACatalogThatMayHaveAdoptedFilesHasNoClaim`.
