# An export without the right to delete left copies with visible names

- **Found by:** An independent tester of exports, as a lead.
- **Symptom:** In S3, the staged files stayed in a hidden subdirectory of the table. A program that skips hidden files by their own names, but not hidden
  directories, would read each row twice.
- **Cause:** S3 moves by a copy, and the staging directory has [moved into the table's](abandoned-export-publishes-partial-table.md).
- **Fix:** The names of staged files start with `_`, as does `_bobbin_export`, which every reader must skip. They have no suffix either.
- **Failed attempts:** None. Overwriting them with empty objects was rejected, since a delayed copy would then empty a part.
- **Cost:** None. Such an export still takes twice its space.
- **Test:** `ExportPauseTest.withoutTheRightToDeleteOnlyThePartsHaveVisibleNames`.
