# In format version 1, a new column name selected an unrelated column of an imported file

- **Found by:** A tester of the fixes in the Iceberg catalogs. Release 0.2.0 did not have the bug.
- **Symptom:** As in [rename-column-breaks-imported-files](rename-column-breaks-imported-files.md), whose fix left out version 1.
- **Cause:** That fix orders files and names by sequence numbers, which are all 0 in version 1.
- **Fix:** A manifest entry keeps the ID of the snapshot that added its file, also through rewrites of the manifest, expiry and an upgrade
  of the format. A change that adds a name records those IDs as a group, and `NameHistory` gives each group a negative sequence number.
- **Failed attempts:** None. Rejected: the snapshots' own order, which expiry removes, and leaving the name unmapped as 0.2.0 did, which
  reads later imports as NULL.
- **Cost:** Only for a table of version 1 with a name mapping. Such a change reads all manifests, and stores up to 14 bytes for each commit
  that still has a file. Planning then reads each manifest once more for each new snapshot.
- **Test:** `SchemaHistoryTest.aNewNameDoesNotSelectAnUnmappedColumnInFormatVersion1`, `readsEachFileByTheNamesAtItsImportAfterMaintenance`.
