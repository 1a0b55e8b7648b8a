# Adoption truncated partition values, and accepted binary data as UUIDs

- **Found by:** An independent tester of Iceberg tables, as a lead.
- **Symptom:** `migrate` cut a `timestamp(9)` partition value to microseconds. `add_files` accepted a binary column of any length for a `uuid`, and
  scans then failed.
- **Cause:** The validation compared only types that the reader can convert.
- **Fix:** Both fail with `FILE_SCHEMA_MISMATCH`; a Parquet column needs a fixed length of 16 bytes. A timestamp with or without a zone stays accepted
  for the other type: the stored number is the same, and Hive and Spark annotate it inconsistently.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `AdoptionTest.refusesAPartitionValueThatItWouldTruncate` and `refusesAFileThatWouldBeMisread`.
