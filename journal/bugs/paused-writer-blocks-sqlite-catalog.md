# A leader that is paused inside a commit blocks a SQLite catalog (open)

- **Found by:** The list of known bugs.
- **Symptom:** The successor's commits wait until the paused process resumes or dies.
- **Cause:** SQLite's write lock is a lock of the operating system, which only its process can release.
- **Why no fix is possible:** Every write holds that lock, also a single statement and also in WAL mode, and a process can be paused at any
  instruction. Ignoring the lock lets the resumed process overwrite newer pages. Replacing the file with a copy loses the commits of other
  engines, which keep the old file open. A helper process or a log beside the database needs the same lock to publish the commit. PostgreSQL
  has a server that ends the transaction, and the type `iceberg` takes no lock.
- **Cost:** None, since nothing changed.
- **Test:** `KnownSqliteIssuesTest`, marked as expected to fail.
