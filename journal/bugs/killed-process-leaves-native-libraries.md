# A killed process left native libraries in the temporary directory

- **Found by:** The list of known bugs.
- **Symptom:** Each kill left `snappy-*.so`. The test also found the libraries of SQLite and Zstandard.
- **Cause:** Their loaders delete the extracted file only in a shutdown hook.
- **Fix:** A process with an Iceberg catalog loads them from a new directory, which it then deletes.
- **Failed attempts:** Loading only Zstandard there would have disabled native LZ4 and Snappy, since their common loader keeps its first directory.
- **Cost:** The codecs are loaded at the start, and not at their first use. Not timed. A process without an Iceberg catalog can still leave the files
  of Parquet's codecs.
- **Test:** `NativeLibrariesTest`.
