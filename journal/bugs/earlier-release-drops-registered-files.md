# Release 0.3.0 deleted the files of a registered table

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** During an upgrade, a `DROP TABLE` on a cluster of 0.3.0 deleted the files of the source catalog's table.
- **Cause:** Only lists that 0.3.0 does not read protected them.
- **Fix:** The catalog registers a copy of the metadata file, in its own location, with `gc.enabled=registered`. The Iceberg library reads
  that as false, and this release as true, so an explicit `false` keeps its meaning.
- **Not built for new registrations:** A commit after the registration would write a version into the source's directory, which may be
  read-only, and would collide with the source's next version number.
- **Cost:** Other engines and 0.4.0 refuse to expire the snapshots of such a table. Tables whose REST
  server refuses the copy lack the property.
- **Test:** `ChangedCatalogTest.aProgramThatReadsNoListsDeletesNoFileOfARegisteredTable`.
- **Tables that 0.4.0 has registered:** A leader's first pass of the collector reads the lists of 0.4.0, which it tells from new ones by their names. Each table
  with a listed metadata directory and without the properties gets a copy of its current version, by an ordinary swap that writes nothing to the table's
  directory. It costs one listing for each leader and, with such lists, one of the catalog. Other engines then refuse to expire those tables. The test is
  `EarlierRegistrationTest`.
- **Regression:** An independent tester found that the copy was in no list. The drop of an unchanged registration therefore counted as an owner's, and deleted the
  files of the source's running `INSERT`. The copy now joins the lists of its original before the swap
  (`theDropOfAnUnchangedRegistrationKeepsTheFilesOfTheSourcesRunningWrite`).
- **Still open:** A `DROP` by 0.3.0 before this release has run, which no code of it can prevent, and REST catalogs. There, the protocol has two ways to change
  a property. A commit makes the server write the table's current metadata file into the source's directory, where the source's orphan removal deletes it,
  and so destroys a table that nobody has changed. A new registration has no condition, and so can discard another engine's commit. Both lose data without any
  cluster of 0.3.0. `RestKnownIssuesTest.marksATableThatTheFourthReleaseHasRegistered` is expected to fail.
- **Failed attempt for REST catalogs:** That argument overlooks `write.metadata.path`. The first pass was changed to commit the two properties together with that one, which names a
  directory in the catalog's own location. The expected failure then passed, and the source's directory got no file. But two other runs, which keep all files without the change, lost some:

  | Run | Result with the change |
  |---|---|
  | The registered table gets an `INSERT`, and the source's cluster then drops its own table. | The registered table is unreadable. Its versions are no longer in the source's metadata directory, where they had [stopped that collector](../claim-identity.md). |
  | Another engine sets `gc.enabled=false` while the request is in flight, and the table is then dropped. | The request restores `registered`, since the protocol has no condition on a property, and a data file is deleted. |

  The second also rules out marking only the tables that have had a commit. Both losses need no cluster of 0.3.0, so the change was discarded.
