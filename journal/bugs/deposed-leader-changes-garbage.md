# A paused leader changed the garbage of later statements

- **Found by:** An independent tester of garbage collection.
- **Symptom:** After one pause directly after a commit, the former leader purged a table that was dropped later, recorded an undone drop
  again, or removed the record of a later drop.
- **Cause:** The steps after the commit selected records by name or UUID, and files by the present time.
- **Fix:** The payload of a purge has the locations of its records, and that of `remove_orphan_files` its start time. An undrop leaves a
  tombstone for the drop's key. An unregistration has no step after its commit.
- **Failed attempts:** None was built. A further check of the leadership leaves the pause after it, and a lost cluster passes it when it
  returns.
- **Cost:** A new version of the format `plan`. A purge lists the records twice. Tombstones stay for 100 days; a coordinator that returns
  later can record an undone drop again.
- **Test:** `PausedCoordinatorTest` pauses a coordinator before each storage call of the commit and the clean-up of five statements, of an
  import, and of a collection.
