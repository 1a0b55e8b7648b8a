# The header check of a wide CSV file took quadratic time

- **Found by:** An independent tester of the file connectors.
- **Symptom:** Planning exceeded 60 s for 100 files of 2,000 columns named like `feature_17`, which 0.4.0 read.
- **Cause:** For each column, `CsvLayout` joined every previewed row to compare it with the header, and classified all names again.
- **Fix:** It looks at a whole row only after the column's own cell has matched.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CsvLayoutTest`, which counts the reads of cells.
