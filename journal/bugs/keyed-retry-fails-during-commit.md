# A keyed retry failed if it was planned during the first run's commit

- **Found by:** An independent tester of recorded histories.
- **Symptom:** Of 960 overlapping runs with shared keys, 3 of a MERGE failed with MERGE_TARGET_ROW_MULTIPLE_MATCHES, and 3 of a `CREATE
  TABLE IF NOT EXISTS ... AS` returned the count 0. A plain one could get TABLE_ALREADY_EXISTS. The tables were right. 0.2.0 has the bug
  too.
- **Cause:** The key was looked up only before planning, which reads the table again. After a commit in between, the run saw the write
  without its key, and ended before its own commit could find the key.
- **Fix:** The key is looked up again after planning returns or raises a user error. A key that is absent then was absent from the planned
  snapshot.
- **Cost:** One more load of the table's metadata for each write with a key. Not timed.
- **Test:** `IdempotencyKeyTest.runThatIsPlannedDuringAnotherRunsCommitReturnsItsRowCount`.
