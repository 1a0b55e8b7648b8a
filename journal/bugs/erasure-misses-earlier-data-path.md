# An erasure left rows under an earlier data path

- **Found by:** an independent tester of table writes.
- **Symptom:** After `write.data.path` had changed, `DELETE`, `optimize` and `expire_snapshots` succeeded and left the row on disk.
- **Cause:** Every file outside the table's present directories counted as imported, and was skipped without a word.
- **Fix:** A file is also the table's if it is in a directory of an earlier metadata version, or in the write directory of one of its
  snapshots. A statement that keeps files returns the protocol warning `FILES_KEPT`, with their number, an example and the reason.
- **Rejected:** Failing the statement: the snapshots are removed by then, and a table with imported files could never expire any.
- **Cost:** Earlier metadata files are read when an expired file is outside the present directories. A result in the log has warnings (log
  format 4).
- **Test:** `FileOwnershipTest.expiryAndDropReachAnEarlierDataPath`, and `expiryAndDropKeepImportedFiles` for the warning.
