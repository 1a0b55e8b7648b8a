# An abandoned export came back as a partial table

- **Found by:** An independent tester of object storage and exports.
- **Symptom:** S3 failed during an export's commit, which ended with `COMMIT_OUTCOME_UNKNOWN`. The user deleted the directory, as the manual says.
  When S3 returned, the commit's remaining copies and `_SUCCESS` arrived, and the repetition with `IF NOT EXISTS` accepted that part of the table.
- **Cause:** The copies outlived the statement, and their sources were beside the directory, so its deletion did not stop them. `_SUCCESS` was written
  from memory.
- **Fix:** The staging directory is inside the table's directory, and `_SUCCESS` is moved from it like a data file, after a check of the claim and the
  parts. Whoever deletes the table deletes the source of every late request.
- **Failed attempts:** Not built: refusing parts without a claim when reading, which would refuse files that users copy out of an export, and protect
  no other reader. A leadership check or an interrupt does not stop a request that follows it or is in flight.
- **Cost:** The table's directory exists, with hidden files, while the query runs; `SHOW TABLES` omits it. Removing it then fails the export. Each
  writing task makes one more request, and the commit about ten more. The format `plan` changed.
- **Test:** `ExportPauseTest.anAbandonedExportNeverReappears`, which pauses before each storage call in turn.
