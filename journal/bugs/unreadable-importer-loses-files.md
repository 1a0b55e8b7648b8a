# The collector took unreadable evidence for absent

- **Found by:** An independent tester of garbage collection.
- **Symptom:** A purge deleted the files that a table had imported, while that table's metadata file or manifest list was missing or
  truncated.
- **Cause:** An unreadable table counted only if its directories overlapped, and a missing manifest as empty. Invalid garbage records and
  denied listings of metadata directories and claims were skipped too. An import wrote nothing before its commit, so it could race with a
  deletion.
- **Fix:** Each of those defers the garbage, until a repair or a confirmation for the record or for that table. An import writes a record of
  its files, cancels the running passes if garbage overlaps, and fails if a deletion has begun. A purge also fails if the dropped table's
  own metadata file is invalid.
- **Failed attempts:** None.
- **Cost:** One damaged table delays the garbage of all catalogs. An import writes one file, and lists the records of each catalog.
- **Test:** `IncompleteEvidenceTest`; the two tests of imports in `PausedCoordinatorTest`.
