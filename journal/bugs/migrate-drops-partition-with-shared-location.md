# Adoption omitted a partition that shares its directory with another

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** A Hive table had the partition `ds=latest` at the location of `ds=2024-06-02`. `migrate` and `add_files_from_table` succeeded, and the table lacked one of the two.
- **Cause:** Iceberg identifies a data file by its location, and an append keeps one entry for each.
- **Fix:** `FileSource` refuses a source that lists a location twice, and names the file and the remedies. A snapshot cannot hold both, since a delete file
  would apply to either.
- **Failed attempts:** None.
- **Cost:** Such a table must be copied, or added without one of the partitions.
- **Test:** `FileSourceTest.refusesAFileThatTwoPartitionsShare`.
