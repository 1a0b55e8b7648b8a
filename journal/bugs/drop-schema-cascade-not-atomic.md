# DROP SCHEMA CASCADE failed after it had dropped tables (partly open)

- **Found by:** The list of known bugs.
- **Symptom:** A table that was created after the planning failed the statement, and the other tables were gone.
- **Cause:** Only the last of its commits checked the schema.
- **Fix:** The schema is checked before the first drop too. A creation between the first and the last commit still fails the statement,
  whose error names the dropped tables.
- **Failed attempts:** None. One atomic step is impossible in a REST catalog, which drops one table for each request. In `catalog-log` it
  needs a new kind of entry, after which 0.2.0 could not read a shared catalog at all. One transaction for a JDBC catalog alone was not
  tried.
- **Cost:** One more load of each table.
- **Test:** `ConcurrentStatementTest`, with an expected failure for a creation during the commit.
