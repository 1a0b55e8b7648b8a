# A file that was being written failed queries of other partitions

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `WHERE day = 1` failed with `FILE_CHANGED` for a file of day 2.
- **Cause:** Planning opens every file, and deferred only the errors of invalid ones.
- **Fix:** Changed, missing and forbidden files are deferred too, and such a table is not cached.
- **Cost:** Not timed.
- **Test:** `ConcurrentWriterTest`.
