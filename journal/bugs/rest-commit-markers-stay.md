# Each commit to a REST catalog leaves an empty file (open)

- **Found by:** The list of known bugs.
- **Symptom:** One `.commit` file for each commit stays, until `remove_orphan_files` deletes it after 100 days.
- **Cause:** It is the only evidence of a sent request that outlives the table's name, snapshots and properties.
- **Failed attempts:** Deleting it in the clean-up of a committed change failed three tests of `IcebergCommitTest`. A leader that had lost the
  end of its log deleted a renamed table's data files, and no longer reported an unknown outcome for an expired commit. A paused leader's
  request left a dropped table created again. Neither fault has a time limit, so the file stays.
- **Cost:** None, since nothing changed.
- **Test:** `RestKnownIssuesTest.cleanUpDeletesTheCommitMarkers`, marked as expected to fail.
