# DROP kept all files after the restore of an older log or dump

- **Found by:** An independent tester of the operator's tools, from the code; reproduced on a cluster with both catalog types.
- **Symptom:** Only `catalog-log` or the database was restored. `DROP TABLE` kept every file of a table with two or more later commits.
- **Cause:** Two later versions in the metadata directory counted as proof that another catalog has the table. The check also had the
  opposite fault: after over 100 later commits, the metadata log lacked the dropped version, and the other catalog's files were deleted.
- **Fix:** The UUID in the name of a directory catalog's metadata file ends with a hash of its location. Later versions that all have that
  tag are the catalog's own, and are deleted. A version whose whole metadata log is later than the dropped one counts as its descendant.
- **Why the rest has no fix:** A database that is restored in place has the same rows, settings and files as a
  [clone](copied-database-deletes-original.md) whose original has continued the table. Deleting would destroy that table, so the files
  stay and the leader logs a warning. They also stay if an earlier release wrote one of the later versions, which then has no tag.
- **Failed attempts:** None.
- **Cost:** Those file names have 74 random bits instead of 122.
- **Test:** `RestoredPointersTest`, with one expected failure.
- **Since then:** A [collector with claims](../garbage-collection.md) has replaced this design, and its tests are no longer expected to fail.
