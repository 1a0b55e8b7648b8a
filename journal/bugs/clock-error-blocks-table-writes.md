# A commit under a clock that was ahead blocks the table's writes

- **Found by:** An independent tester of clocks.
- **Symptom:** After one `INSERT` under a clock that was 2 hours ahead, every change of the table failed once the clock was corrected.
- **Cause:** The Iceberg library stamps snapshots and metadata with the system's clock, and refuses a time over a minute before the table's last one.
- **Fix:** None; the bug is open.
- **Failed attempts:** None was built. The library takes no clock, so each of its operations would need metadata with shifted times, and a REST server
  makes the same check. Lowering the stored times instead would destroy a right history whenever the present clock is the wrong one.
- **Cost:** The table is read-only for as long as the clock was ahead.
- **Test:** `ForeignMetadataTest.writesATableWhoseLastCommitIsInTheFuture`, an expected failure.
