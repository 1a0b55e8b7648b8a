# A consumed export was published again

- **Found by:** An independent tester of object storage and exports.
- **Symptom:** The leader died at its request for `_SUCCESS`, a consumer took and removed the directory, and the next leader published the rows again.
- **Cause:** The receipt followed `_SUCCESS`, and on S3 the staged files outlasted the publication.
- **Fix:** A record beside the directory precedes `_SUCCESS`, and names the one staged file that may become it. With that record, a call only moves
  that file if it still exists. The record is read after the directory.
- **Failed attempts:** None.
- **Cost:** See [abandoned-export-publishes-partial-table](abandoned-export-publishes-partial-table.md).
- **Test:** `ExportPauseTest.aConsumedExportNeverReappears`.
