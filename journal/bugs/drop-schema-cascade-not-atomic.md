# DROP SCHEMA CASCADE failed after it had dropped tables (partly open)

- **Found by:** The list of known bugs.
- **Symptom:** A table that was created after the planning failed the statement, and the other tables were gone.
- **Cause:** Only the last of its commits checked the schema.
- **Fix:** A JDBC catalog locks the schema's rows, checks them and drops everything in one transaction. `catalog-log` checks the schema and
  appends the entries under one lock, so only another cluster, or a failure between two entries, lets a creation come between them. A REST
  catalog is checked before the first drop. If a creation does come between, the error names the dropped tables.
- **Failed attempts:** None. One atomic step is impossible in a REST catalog, which drops one table for each request. In `catalog-log` it
  needs a new kind of entry, after which 0.2.0 could not read a shared catalog at all. Requiring the planned metadata file of each table was
  rejected, since one frequent writer would starve the statement; a newer one is compared by its UUID.
- **Cost:** Other statements on a catalog of the type `iceberg`, and other writers of a SQLite catalog, wait for all drops. In a REST
  catalog, one more load of each table.
- **Test:** `ConcurrentStatementTest.dropOfASchema*`, `FileOwnershipTest.dropOfASchema*`. `RestKnownIssuesTest` has the expected failure.
- **Atomic in `catalog-log`:** No new kind of entry was needed. An entry that changes nothing announces all drops in its outcome, and every writer
  appends the remaining ones before its own. Earlier releases read it as an empty change, and a write of theirs ends the batch as before. Readers can
  see a part of the drops until the next write. It costs one more entry for each dropped schema. `SchemaRemovalTest` replaces the intermittent
  expected failure: it cuts the log after the first drop, instead of racing two threads.
