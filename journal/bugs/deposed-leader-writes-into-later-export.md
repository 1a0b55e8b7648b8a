# A former leader wrote into a later export

- **Found by:** An independent tester of failovers.
- **Symptom:** A leader was paused inside an export's commit. After a consumer had removed the published directory, it wrote `_schema.json` there. A
  later export of that name then lost a column, or wrote nothing under `IF NOT EXISTS`.
- **Cause:** The declaration, the empty file, the claim and `_SUCCESS` were written from memory, so the clean-up of the staged files did not stop
  them.
- **Fix:** Each call stages those files before its fence and only moves them, and the staging directory is emptied before `_SUCCESS` appears. The
  claim needs a conditional write, so a call whose next fence fails removes its claim if the directory has none of its files. `IF NOT EXISTS` accepts
  only a directory with a visible file.
- **Failed attempts:** None.
- **Cost:** A former leader that dies directly after a late claim leaves it, and the next export of that name fails with a message that says what to
  delete.
- **Test:** `ExportPauseTest.aLaterExportHasOnlyItsOwnFiles` and `aDirectoryWithOnlyMarkersIsNoExistingTable`.
