# CREATE TABLE IF NOT EXISTS failed if it lost a race

- **Found by:** The list of known bugs.
- **Symptom:** Of concurrent statements with `AS query`, all but one failed with TABLE_ALREADY_EXISTS.
- **Cause:** The planner dropped IF NOT EXISTS from a statement with rows, and the commit read the name twice.
- **Fix:** The loser succeeds with the count 0, as if it had started later. While an earlier request of its own may still reach a REST
  catalog, its outcome is unknown.
- **Cost:** In a REST catalog the loser's data files [stayed at first](rest-ignored-creation-keeps-files.md).
- **Test:** `ConcurrentCreationTest`, `ConcurrentStatementTest`.
