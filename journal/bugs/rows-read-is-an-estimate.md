# "Rows read" and "Bytes read" were estimates

- **Found by:** An independent tester of the web UI.
- **Symptom:** A scan of a CSV table of 1,000,000 rows whose first rows are longer reported 638,961 rows, and `tpch.sf1.lineitem` 6,000,010. A scan under `LIMIT` reported its whole splits.
- **Cause:** `Attempt.getStatistics` multiplied the progress, which is 1 at the end, by the splits' estimated rows and their size with all columns.
- **Fix:** `ScanCounter` counts the rows that each scan reads. Bytes are the read size of the scanned columns. A text scan reports its position (`TextScanProgress`). A Parquet or ORC scan reports each column chunk when it opens it.
- **Failed attempts:** The first fix prorated a Parquet scan by its rows, and counted the chunks that a filter had skipped.
- **Cost:** Two additions for each scanned batch; not timed.
- **Test:** `QueryStatisticsIT.countsTheRowsAndBytesOfAFullScan` and `omitsTheInputAfterALimit`, `countsTheBytesOfAPartialScan` and `countsOnlyTheColumnChunksThatAParquetScanReads`.
