# A large Delta log file exhausted a coordinator's heap

- **Found by:** An independent tester of heap exhaustion.
- **Symptom:** Three queries on a commit of 4,100 files with the statistics of 3,000 columns restarted a leader of 1 GB. So did one on a `.crc` file that
  lists 1,500,000 files.
- **Cause:** A batch had 2,048 actions whatever their size, before any was counted. A `.crc` file was parsed whole, for a few of its fields.
- **Fix:** A batch ends after 2 MB, and `LogJson` skips the top-level fields that nobody reads.
- **Not covered:** Kernel's set of removed files is still uncounted. No case was run for it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CommitReaderTest`.
