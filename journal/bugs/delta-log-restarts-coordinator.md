# A large Delta log file exhausted a coordinator's heap

- **Found by:** An independent tester of heap exhaustion.
- **Symptom:** Three queries on a commit of 4,100 files with the statistics of 3,000 columns restarted a leader of 1 GB. So did one on a `.crc` file that
  lists 1,500,000 files.
- **Cause:** A batch had 2,048 actions whatever their size, before any was counted. A `.crc` file was parsed whole, for a few of its fields.
- **Fix:** A batch ends after 2 MB, and `LogJson` skips the top-level fields that nobody reads.
- **Second fix:** Kernel keeps a key for each file that the commits since the checkpoint add or remove. `CommitReader` now counts them in the reservation of
  the load (`DeltaCatalogTest.countsTheRemovedFilesThatKernelHolds`).
- **Failed attempts:** None.
- **Cost:** A table with over about 900,000 such files for each GB of heap needs a checkpoint. The time was not measured.
- **Test:** `CommitReaderTest`.
