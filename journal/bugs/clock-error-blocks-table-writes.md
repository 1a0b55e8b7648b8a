# A commit under a clock that was ahead blocks the table's writes

- **Found by:** An independent tester of clocks.
- **Symptom:** After one `INSERT` under a clock that was 2 hours ahead, every change of the table failed once the clock was corrected.
- **Cause:** The Iceberg library stamps snapshots and metadata with the system's clock, and refuses a time over a minute before the table's last one.
- **Fix:** In the types `iceberg` and `iceberg-jdbc`, a commit gives the library the table with the times of its logs shifted to the present, and
  shifts the result back. No stored time changes, and the new entry follows the last one.
- **Failed attempts:** The first version shifted the new entry of the snapshot log too, and a tester found that `FOR TIMESTAMP AS OF now()` omitted
  confirmed writes. The entry now keeps its time if the log stays sorted, and otherwise a property has the true time for time travel. Lowering
  the stored times was not built: it would destroy a right history whenever the present clock is the wrong one.
- **Still open:** A REST server makes the library's check with its own clock, so no client can commit. `iceberg-hive` does not shift times either;
  that was not built.
- **Cost:** Until that time is reached, other engines' time travel shows the table from before a wrongly dated snapshot, and each commit converts the
  metadata twice more.
- **Test:** `ForeignMetadataTest.writesATableWhoseLastCommitIsInTheFuture`; `RestKnownIssuesTest.writesATableWhoseLastCommitIsInTheFuture` is expected
  to fail.
