# The caches served a Delta or Iceberg file that was overwritten in place

- **Found by:** An independent tester of the Delta Lake connector, on real clusters of 0.4.0. For Iceberg it was a known issue.
- **Symptom:** After a data file on S3 was replaced with one of the same size, queries returned the old sum. Cached footers and equality deletes were stale on local disks too.
- **Cause:** These formats record no ETag, so the caches' keys had only the size and the import.
- **Fix:** A worker takes the ETag from its read of the footer, and the data cache's key has it. `FooterCache.getCurrentFile` verifies a cached footer's version once for each scan of a task. A Delta split has the hash of the footer that planning used, and fails with `FILE_CHANGED` if the file has another. The coordinator verifies the versions of its cached footers once for each query, and rebuilds a file set that has a changed one.
- **Failed attempts:** The first fix left the coordinator's footers unverified, so pruning and `count(*)` described the earlier file. Planning only from the log was rejected, since a coordinator without a cache would then be wrong too. A listing in place of the single requests was rejected, since it includes all files that no `VACUUM` has removed.
- **Cost:** One `HEAD` request for each task and file whose footer the worker has cached; a first read has no further request. The coordinator sends up to 2,000 parallel `HEAD` requests for each table and query, also for the files that it then prunes. The `plan` format changes.
  A repeated query that prunes all 2,000 files of a table sent 2,000 `HEAD` requests and took 3.5, 1.9 and 1.5 s, against none and 0.3, 0.1 and 0.2 s in 0.4.0
  (three alternating runs after a first, one worker of 1 GB, all processes on 4 cores of a shared machine). The store was a Python server on those cores, so a real one gives other times.
- **Test:** `DataCacheIT.anOverwrittenIcebergDataFileIsReadAgain`, `ReimportedFileTest` and `DeltaCatalogTest`.
