# A DELETE emptied a table of ORC files without row indexes

- **Found by:** An independent tester of the file formats, on real clusters of 0.4.0.
- **Symptom:** For a file that orc-core wrote with `orc.create.index=false` or a stride of 0, every filter gave 0 of 30,000 rows. After `migrate`, `DELETE ... WHERE id IS NULL` deleted all rows, of which none was NULL.
- **Cause:** That writer stores a value count of 0 for every column. `OrcStatistics` took the rest of the rows for NULLs, the import copied the count to the manifest, `MetricsVerifier` accepted every metric that the footer did not contradict, and `FileMatcher` removed the file by its metrics.
- **Fix:** A stripe's statistics count only if the root column has a value in each row, and a column's only if its count agrees with `hasNull`. `MetricsVerifier` accepts only the metrics that trusted statistics confirm, which corrects the tables that are already migrated. `FileMatcher` never removes an imported file by its metrics alone. In format version 1, which cannot delete single rows, it verifies the file's values first. The schema index has a new version, since it recorded those columns as empty.
- **Cost:** Not timed. A `DELETE` by a column that is no partition key reads imported files, and writes delete files where it changed only metadata. Imported metrics of untrusted writers skip no files. Other engines still see the wrong metrics of earlier imports. `InRangeCalls` still believes bounds, which can raise an error early but changes no row. The null counts in a Delta log stay trusted: they are the table's own metadata, and no Delta table is written.
- **Test:** `OrcReaderTest.ignoresTheStatisticsOfAFileWithoutRowIndexes` and `ImportedStatisticsTest`.
