# remove_orphan_files deleted another table's data

- **Found by:** an independent tester of table writes.
- **Symptom:** A table in the directory of a renamed one had its `write.metadata.path` elsewhere, and lost its data files to the other's
  orphan removal.
- **Cause:** Other tables were sought only in the metadata directory, and never in the catalog.
- **Fix:** The guard lists the catalog, and keeps what the current metadata of each overlapping table refers to. A neighbor's missing
  manifest keeps all files.
- **Cost:** See [drop-deletes-shared-directory](drop-deletes-shared-directory.md).
- **Test:** `FileOwnershipTest.orphanRemovalKeepsATableWhoseMetadataIsElsewhere`.
