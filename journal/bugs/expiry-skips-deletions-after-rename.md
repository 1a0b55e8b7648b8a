# expire_snapshots skipped its deletions after a rename

- **Found by:** a review of the code.
- **Symptom:** If the table was renamed just after the commit, the statement succeeded and the files stayed. `remove_orphan_files` did the
  same.
- **Cause:** A missing name ended the deletion without a word.
- **Fix:** The table is sought by UUID. If the catalog does not have it, the statement warns that it kept the files.
- **Cost:** None in other cases.
- **Test:** `FileOwnershipTest.expiryDeletesItsFilesAfterARename`.
