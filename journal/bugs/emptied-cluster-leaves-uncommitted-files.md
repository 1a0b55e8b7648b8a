# An emptied cluster leaves the files of its checkpoints (open)

- **Found by:** An independent tester of resumed queries, with [erasure-misses-checkpoint-files](erasure-misses-checkpoint-files.md).
- **Symptom:** After a cluster is drained and emptied, the uncommitted files of its failed, resumable writes and of its pending clean-ups stay. `remove_orphan_files` takes them only
  after 100 days. No query reads them, and a purge names their directories.
- **Cause:** Only the cluster's log knew those writes. In the storage they equal the files of another cluster's running write.
- **Failed attempts:** None was made. A drain could end all checkpoints, but would then destroy them also before a restart that keeps the log. The files could name their cluster's identity,
  whose retired claim would show their end. But an identity also changes at a reboot that keeps the log, so the collector would delete the files of a write that is resumed later.
- **Cost:** None, since nothing changed.
- **Test:** `KnownCleanUpIssuesTest.deletesTheUncommittedFilesOfAnEmptiedCluster` is expected to fail.
