# A failed DROP SCHEMA CASCADE did not name the tables that it had dropped

- **Found by:** The list of known bugs.
- **Symptom:** A table that was created meanwhile failed the statement with SCHEMA_NOT_EMPTY, after the other tables were gone.
- **Cause:** Each table's drop is a commit of its own, and only the last outcome was reported.
- **Fix:** The rejection names the dropped tables and views. The statement is still not atomic, which a REST catalog cannot offer.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `ConcurrentStatementTest`, with an expected failure for atomicity.
