# A moved name still selected its field after another engine had reverted the move

- **Found by:** An independent tester of the Iceberg connector. A regression of [import-after-reused-name](import-after-reused-name.md).
- **Symptom:** Bobbin renamed a column and reused its name. Another engine reverted both changes and imported a file. Bobbin read that
  file's column as NULL, and `optimize` stored the NULL.
- **Cause:** Only a change of the stored mapping ended a move, and the reversal changes nothing there.
- **Fix:** `MovedName.findReversal` derives the reversal and its sequence number from the schemas of the table and its snapshots. Bobbin's
  next change of the schema or expiry stores it. Still open: a file that was imported between the move and the reversal is read by the
  stored mapping, as in 0.2.0 and other engines, if the snapshots that date it expire before Bobbin has stored the reversal.
- **Failed attempts:** The first fix misread those files in format version 1, whose recent snapshots are now grouped by schema.
  Failing the read in the open case was rejected, since an ordinary expiry would make the table unreadable.
- **Cost:** A table whose moved name has left its field has its snapshots' summaries scanned for each statement.
- **Test:** `SchemaHistoryTest.readsAFileThatIsImportedAfterAnotherEngineRevertedAMove` and `aRevertedMoveStillApplies*`.
