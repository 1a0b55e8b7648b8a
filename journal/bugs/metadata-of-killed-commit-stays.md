# The metadata files of a killed commit attempt stayed

- **Found by:** The list of known bugs.
- **Symptom:** A manifest, a manifest list and a metadata file remained until `remove_orphan_files`.
- **Cause:** Only the killed process knew their random names.
- **Fix:** Before its fence, an attempt that adds a snapshot lists its files in a record in the change's directory. Once the change is
  decided, the clean-up deletes the files of the other attempts, unless the table refers to them. A kill before the record is written, or in
  a change without a snapshot, still leaves its files.
- **Failed attempts:** None. Putting the key into the names was rejected, since each clean-up would list the table's whole metadata
  directory.
- **Cost:** One small durable write for each commit, and one listing of the change's directory for each clean-up.
- **Test:** `ConcurrentStatementTest.cleanUpDeletesTheManifestListOfAKilledAttempt`. `KnownCleanUpIssuesTest` shows the open cases.
- **Not built for the rest:** A record before each file would add three durable writes to every commit. Holding the files in memory until the record exists has no
  bound in `optimize_manifests`. For a change without a snapshot, only the table's metadata log shows which attempt won, and it can be as short as one entry,
  so the clean-up could delete a committed version that a registration uses.
