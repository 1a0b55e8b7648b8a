# A moved name still selected its field after another engine had reverted the move

- **Found by:** An independent tester of the Iceberg connector. A regression of [import-after-reused-name](import-after-reused-name.md).
- **Symptom:** Bobbin renamed a column and reused its name. Another engine reverted both changes and imported a file. Bobbin read that
  file's column as NULL, and `optimize` stored the NULL. After that engine's expiry, a file from between the move and the reversal showed
  the dropped column's values instead.
- **Cause:** Only a change of the stored mapping ended a move, and the reversal changes nothing there. The first fix dated the reversal by
  the snapshots, and took every file of an expired one to follow it.
- **Fix:** `MovedName.findReversal` derives from the snapshots' schemas the range of sequence numbers in which the reversal lies. Bobbin's
  next change of the schema or expiry stores it. A file in that range, or one whose moved name has left its field, is read by the schema in
  the header of the manifest that its import wrote. If that manifest was rewritten, a file in the range is bound under both mappings, and a
  column on which they disagree fails with FILE_SCHEMA_MISMATCH.
- **Second fix:** Bobbin records when it ends a move itself (`NameHistory.confirmEndingMoves`). If a name has left its field without that
  record, a later file without a schema may also mean the mapped field, and is refused unless its metrics or other names decide.
- **Why the rest has no fix:** The other engine can revert Bobbin's renames, import a file, repeat the renames, rewrite the manifests and
  expire the snapshots. Each step reuses a schema ID, so the table equals one that only Bobbin has altered, and whose importer assigned the
  metrics by the mapping. That ordinary table must be read, with other values. Only earlier metadata files differ, and a table lists just
  the last 100 by default, which writers may delete.
- **Failed attempts:** The first fix misread those files in format version 1, whose recent snapshots are now grouped by schema. Failing
  every read in the range was rejected, since an ordinary expiry would make the table unreadable. Searching the earlier metadata files was
  not tried: it only delays the open case, for up to 100 reads in each statement.
- **Cost:** A table whose moved name has left its field has its snapshots' summaries scanned for each statement, and its manifests parsed
  once more. A split has one more list, which is usually empty. A file that cannot be dated is refused even if the earlier guess was right.
- **Test:** `SchemaHistoryTest.aRevertedMoveStillApplies*`, `refusesOnlyTheColumnOfAFileWhoseImportCannotBeDated` and
  `readsAFileWhoseManifestAloneShowsTheReversal`. The second fix has `refusesAFileOfAReversalThatHasLeftNoTrace`.
  `readsAnUndatedFileOfATemporaryReturnToAnEarlierSchema` is expected to fail.
- **Later:** The metadata log is searched, and the expected failure passes. See [written-types-and-names](../written-types-and-names.md).
