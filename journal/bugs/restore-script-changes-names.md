# The restore script changed names that are not ASCII

- **Found by:** An independent tester of the operator's tools, from the code; reproduced with `psql`.
- **Symptom:** A restore in a LATIN1 database changed the name of the table `café`. The documented command also ignored errors.
- **Cause:** `catalog-rows.sql` is UTF-8 and did not say so. By default, `psql` and `sqlite3` continue after an error, and `psql` exits with 0.
- **Fix:** The script sets the encoding and the syntax of strings, in a line that SQLite reads as comments. The documented commands have
  `ON_ERROR_STOP=1` and `-bail`.
- **Failed attempts:** None. A `\set` command in the script was rejected, since other clients could not run it.
- **Cost:** None.
- **Test:** `CatalogFaultsIT.aBackupNeedsTheCatalogAndRestoresNamesInAnyEncoding`.
