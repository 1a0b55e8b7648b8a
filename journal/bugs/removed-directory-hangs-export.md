# An export whose directory was removed repeated its commit

- **Found by:** An independent tester of these fixes.
- **Symptom:** The directory was removed between the check of the staged files and the claim. The commit repeated until its timeout, and the claim
  blocked the name. A consumer's removal also raced with that of the staging directory.
- **Cause:** The staged files were checked only without a claim, and `_SUCCESS` was staged inside the staging directory.
- **Fix:** A call that finds its claim, but no staged file and no part, removes the claim and rejects the export. `_SUCCESS` is staged beside the
  staging directory, which is removed first.
- **Failed attempts:** None.
- **Cost:** A removal after the first part has moved still ends with `COMMIT_OUTCOME_UNKNOWN` if the claim stays.
- **Test:** `ExportPauseTest.aRemovalJustBeforeTheClaimEndsTheExport`.
