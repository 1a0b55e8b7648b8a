# Dropping a registration deleted the original's files in a catalog of type iceberg

**Found by** an independent tester of the Iceberg catalogs.

**Symptom.** A table of the default catalog was registered in a REST catalog of the same cluster. `DROP TABLE` there made the original fail
with `FILE_MISSING`.

**Cause.** The [search of other catalogs](drop-deletes-table-of-another-catalog.md) covered only those that can receive a registration, and
not those that can hold the original.

**Fix.** Two catalogs search each other if either can receive a registration.

**Cost.** A JDBC or REST catalog deletes no files while a catalog of type `iceberg` cannot be listed.

**Test.** `PeerCatalogTest.aDropOfTheRegistrationKeepsTheOriginalsFiles`.
