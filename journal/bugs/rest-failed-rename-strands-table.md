# A failed REST rename left the table under a temporary name (partly open)

- **Found by:** A tester of the fixes in the Iceberg catalogs.
- **Symptom:** While the table had its temporary name, other statements took both its old and its new name.
- **Cause:** The old name looked free during the move.
- **Fix:** A statement that wants a name first undoes an unfinished move from it, and decides again. The move then starts again. No fix is
  possible against another engine, since the protocol cannot reserve a name, nor for a creation whose request is already under way. Nor for
  the temporary names that 0.2.0 left: they have only the change's key and a random number, and the log that had the source name is emptied
  by the upgrade.
- **Failed attempts:** None. Guessing the name from the table's location was rejected: after an earlier rename it is another table's name,
  with other access rules.
- **Cost:** A creation or a rename lists the tables and views of its schema once more.
- **Test:** `RestOutcomeTest.aCreationDoesNotTakeTheNameOfAnUnfinishedRename`; `RestKnownIssuesTest` for the open cases.
