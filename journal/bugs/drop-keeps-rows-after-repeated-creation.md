# DROP TABLE kept the rows of a creation whose commit had been repeated

- **Found by:** An independent tester of the catalogs. Release 0.2.0 did not have the bug.
- **Symptom:** After a restart of PostgreSQL during the commit of CREATE TABLE AS, a later DROP left the data files.
- **Cause:** Each attempt gave the table a new UUID, so the guard took the failed attempt's metadata file for another table with the same
  data files.
- **Fix:** The UUID is derived from the change's key. For REST servers and earlier releases, a first version whose only snapshot has one of
  the table's own keys counts as the table's.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `FileOwnershipTest.dropDeletesTheFilesThatAFailedAttemptOfTheCreationRefersTo`.
