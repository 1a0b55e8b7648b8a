# A commit under a clock that was ahead blocks the table's writes

- **Found by:** An independent tester of clocks.
- **Symptom:** After one `INSERT` under a clock that was 2 hours ahead, every change of the table failed once the clock was corrected.
- **Cause:** The Iceberg library stamps snapshots and metadata with the system's clock, and refuses a time over a minute before the table's last one.
- **Fix:** In the types `iceberg` and `iceberg-jdbc`, a commit gives the library the table with the times of its logs shifted to the present, and
  shifts the result back. No stored time changes, and the new entry follows the last one.
- **Failed attempts:** The first version shifted the new entry of the snapshot log too, and a tester found that `FOR TIMESTAMP AS OF now()` omitted
  confirmed writes. The entry now keeps its time if the log stays sorted, and otherwise a property has the true time for time travel. Lowering
  the stored times was not built: it would destroy a right history whenever the present clock is the wrong one.
- **Hive Metastore:** `iceberg-hive` now shifts the times too (`HiveInteroperabilityIT.writesATableWhoseLastCommitIsInTheFuture`).
- **Still open:** A REST server makes the library's check with its own clock. A client chooses only the snapshot's time, so both choices were given to the
  server's code (library 1.12). The present time fails with "Expected sorted snapshot log entries", and a time after the last entry with "Invalid update
  timestamp". The second also refuses a client whose clock is ahead, so with that library only the server's own clock can cause this state.
- **Cost:** Until that time is reached, other engines' time travel shows the table from before a wrongly dated snapshot, and each commit converts the
  metadata twice more.
- **Test:** `ForeignMetadataTest.writesATableWhoseLastCommitIsInTheFuture`; `RestKnownIssuesTest.writesATableWhoseLastCommitIsInTheFuture` is expected
  to fail.
- **Registration:** An independent tester found that the copy which `register_table` writes failed the same check, a regression since 0.4.0. It now shifts the times
  too (`EarlierRegistrationTest.registersAndWritesATableWhoseLastCommitIsInTheFuture`).
