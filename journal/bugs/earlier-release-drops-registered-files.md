# Release 0.3.0 deleted the files of a registered table

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** During an upgrade, a `DROP TABLE` on a cluster of 0.3.0 deleted the files of the source catalog's table.
- **Cause:** Only lists that 0.3.0 does not read protected them.
- **Fix:** The catalog registers a copy of the metadata file, in its own location, with `gc.enabled=registered`. The Iceberg library reads
  that as false, and this release as true, so an explicit `false` keeps its meaning.
- **Failed attempts:** None was built. A commit after the registration would write a version into the source's directory, which may be
  read-only, and would collide with the source's next version number.
- **Cost:** Other engines and 0.4.0 refuse to expire the snapshots of such a table. Tables that 0.4.0 has registered, and those whose REST
  server refuses the copy, lack the property.
- **Test:** `ChangedCatalogTest.aProgramThatReadsNoListsDeletesNoFileOfARegisteredTable`.
- **Tables that 0.4.0 has registered:** This stays open. The loss takes a registration by 0.4.0 and a `DROP` by 0.3.0, which reads only the table's
  own metadata. No code of this release need run between the two, so none can prevent it. Once this release runs, it could mark such tables, but only
  by committing to each without a statement, into the source's directory or, in a REST catalog, by a drop and a second registration. That was not
  built; the upgrade step makes the operator decide. `ChangedCatalogTest.aProgramThatReadsNoListsDeletesNoFileOfAnEarlierRegistration` is expected to
  fail.
