# A DELETE removed a row that Spark had put in the previous partition

- **Found by:** An independent tester of SQL and the connectors.
- **Symptom:** With a row at `1969-12-01 00:00:00.999999`, `DELETE ... WHERE c < DATE '1969-12-01'` removed it, and the opposite `SELECT` missed it.
- **Cause:** Before 1970, the time transforms of the Iceberg library give such a value the previous partition. Its projections allow only for the next one.
- **Fix:** `MisplacedTimestamps` leaves that second undecided in the filters for pruning, whole-file deletes and conflicts, so the bounds or the rows decide.
- **Cost:** Such a filter can read one more partition. A table of format version 1 refuses such a `DELETE` if a file lacks bounds or has a row in the last microsecond. Not timed.
- **Test:** `IcebergFiltersTest.projectionsAreSafeForARowThatTheLibraryMisplaces`.
