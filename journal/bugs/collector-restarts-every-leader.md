# The garbage of a very large table restarted each leader

- **Found by:** An independent tester of heap exhaustion.
- **Symptom:** After the retention of a dropped table with 4 million files, a leader with a heap of 1 GB restarted about every 50 s.
- **Cause:** The collector keeps each location in several sets, without a bound. Its record is durable, and its pass was no job that a restart remembers.
- **Fix:** It counts the locations while it reads the manifests, and the garbage waits once they would take half of the heap. Of another table's files it keeps only
  those in the batch. Any other exhaustion, as by millions of orphans, makes that coordinator stop collecting the catalog until an operator restarts it. A lack of
  heap no longer counts as an invalid manifest.
- **Still open, and not attempted:** Deleting one manifest at a time, which would need no limit. The checks of references, versions and unreferenced files each assume a table's whole list.
- **Cost:** The files of a dropped table with over about 450,000 files for each GB of heap stay until the heap is raised. The number is estimated from the sets, not measured.
- **Test:** `SmallHeapTest.theGarbageOfATableWithTooManyFilesExhaustsNoHeap` runs the collector in 128 MB. `FileListLimitTest` alone did not notice a collector that ignores the limit.
  `CollectorOutOfMemoryTest` and `IncompleteEvidenceTest.aLackOfHeapEndsThePassAndDeletesNothing` show the stop after any other exhaustion.
  `SmallHeapTest.theGarbageOfATableWithTooManyFilesIsDeleted` is expected to fail.
