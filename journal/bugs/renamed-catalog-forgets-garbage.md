# A renamed REST catalog forgot its garbage

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `undrop_table` found no table, and `purge_garbage` succeeded while the files stayed.
- **Cause:** The records' directory has the configured name.
- **Fix:** `warehouse claim` writes a hash of the server's address into that directory, and links all directories with the same hash in both
  directions. A rename needs that command anyway.
- **Failed attempts:** None was built. A directory named after the address would hide the records from 0.4.0, and after a move of the
  server.
- **Cost:** The catalog must have been claimed by this release under its earlier name.
- **Test:** `ChangedCatalogTest.aClaimFindsTheRecordsOfTheEarlierName`.
