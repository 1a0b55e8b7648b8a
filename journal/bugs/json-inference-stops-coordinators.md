# Large rows of a text table stop the coordinators

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** One query on 8 JSON files with a row of 20 MB each ended two coordinators of 1 GB with `OutOfMemoryError`. So did 32 CSV files with an open
  quote.
- **Cause:** The inference read up to 32 files at once, with buffers of up to 32 MB, and built a tree of 25 times each JSON value's size.
- **Fix:** A JSON container of over 64 kB parses its children on access. A coordinator inspects one file with a row of over 512 kB at a time for each GB of
  its heap, and does not sample such a file. Hive's text tables share that limit.
- **Failed attempts:** None.
- **Cost:** Such files are inspected in turn, and give no statistics. A large JSON value is scanned once for each level of large containers. Not timed.
- **Test:** `LargeRowTest`.
