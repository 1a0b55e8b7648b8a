# The loser of CREATE TABLE IF NOT EXISTS left its data files in a REST catalog

- **Found by:** The developer of [create-if-not-exists-loses-race](create-if-not-exists-loses-race.md).
- **Symptom:** The loser's files stayed in the winner's directory.
- **Cause:** It succeeded without a trace in the catalog, and the clean-up took its files for committed.
- **Fix:** A successful creation with IF NOT EXISTS that has no commit marker has sent no request. Its files are deleted unless a table has
  them.
- **Failed attempts:** None.
- **Cost:** The loser's clean-up lists the catalog.
- **Test:** `ConcurrentStatementTest.cleanUpDeletesTheFilesOfAnIgnoredCreation`.
