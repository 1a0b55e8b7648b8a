# The collector deleted the files of a table that a REST catalog refused to load

- **Found by:** An independent tester of garbage collection.
- **Symptom:** A registration under another name, whose load got status 403, lost its files.
- **Cause:** It counted only if the dropped table's directory had its name. A namespace that refused its listing counted as empty.
- **Fix:** Both defer all garbage of tables. Status 400 still means "not supported" for the optional listings of views and of nested
  namespaces.
- **Failed attempts:** An earlier round had rejected this, since a token with partial rights would prevent every erasure. One confirmation
  for each forbidden table or namespace now releases all garbage.
- **Cost:** Those confirmations.
- **Test:** `IncompleteEvidenceTest.garbageWaitsForATableThatTheServerForbids`.
