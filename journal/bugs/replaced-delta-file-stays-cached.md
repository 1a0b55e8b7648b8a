# The caches served a Delta or Iceberg file that was overwritten in place

- **Found by:** An independent tester of the Delta Lake connector, on real clusters of 0.4.0. For Iceberg it was a known issue.
- **Symptom:** After a data file on S3 was replaced with one of the same size, queries returned the old sum. Cached footers and equality deletes were stale on local disks too.
- **Cause:** These formats record no ETag, so the caches' keys had only the size and the import.
- **Fix:** A worker takes the ETag from its read of the footer, and the data cache's key has it. `FooterCache.getCurrentFile` verifies a cached footer's version once for each scan of a task. A Delta split has the hash of the footer that planning used, and fails with `FILE_CHANGED` if the file has another. The coordinator does not verify its own footers, which would take up to 2,000 requests for each query, so pruning and row counts still describe the original file, as the table's metadata does. That part is open, and was rejected by reasoning, not built.
- **Cost:** Not timed. One `HEAD` request for each task and file whose footer the worker has cached; a first read has no further request. The `plan` format changes.
- **Test:** `DataCacheIT.anOverwrittenIcebergDataFileIsReadAgain`, `ReimportedFileTest` and `DeltaCatalogTest`, whose `doesNotPruneByTheFooterOfAnOverwrittenFile` is expected to fail.
