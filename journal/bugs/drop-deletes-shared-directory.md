# DROP TABLE deleted the files of another table in its directory

- **Found by:** an independent tester of table writes.
- **Symptom:** A table was rebuilt from Spark's `SHOW CREATE TABLE`, which prints the location. Dropping either table deleted the files of
  both.
- **Cause:** The drop deleted the whole listing of a directory that the property `bobbin.owned-location` named. That property says who chose
  the directory, and other engines copy it.
- **Fix:** Every deletion goes through `DeletionGuard`. A file must have been written for the table (`ImportedFiles`), and no other table or
  view may refer to it (`OtherRelations`). The others are found in the catalog by UUID, by overlapping real paths, or by the properties that
  an import sets, and in the metadata directory by the UUIDs in its files. A table that is still registered under another name keeps all its
  files, which also covers a clean-up that is repeated after the table was registered again.
- **Rejected:** Refusing a drop in a shared directory: a REST catalog that derives locations from names shares one after every swap of
  names. Reading the manifests of every table: the cost would grow with all files of the catalog.
- **Cost:** A drop, an expiry and an orphan removal list the catalog. The `iceberg` and JDBC types read each table's current metadata file
  once and cache a summary; a REST catalog gets one request for each table and view. The manifests of neighbors and of tables with imports
  are read each time.
  On a local REST server and 4 loaded cores, `DROP TABLE` took 0.11 to 0.20 s beside one other table, and 0.76 to 1.09 s beside 501.
- **Test:** `FileOwnershipTest.dropKeepsTheOtherTableInItsDirectory`, `dropAndExpiryKeepATableThatIsRegisteredUnderASecondName`,
  `repeatedCleanUpKeepsADroppedTableThatWasRegisteredAgain`.
