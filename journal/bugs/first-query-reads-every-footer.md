# The first query of an inferred Parquet table can reach the planning timeout

- **Found by:** A developer, while measuring [large tables](../planning-large-tables.md).
- **Symptom:** On 4 cores, 100,000 files took 53 to 59 s of the limit of 60 s.
- **Cause:** Any file can add a column or widen a type, so the coordinator reads every footer once before it can name the columns.
- **Fix:** None yet. A repeated query continues where the last stopped, and a declared table reads no footer.
- **Failed attempts:** Reading the footers faster took 62 to 80 s down to that. A sample of the footers is no fix: `SELECT *` would silently lack the
  columns of the other files. The workers would have to read the footers before planning, for which there is no kind of task.
- **Later measurement:** 1,000,000 hard links to 1,000 cached files of one column took 68 s on 4 cores, and a later query 31 s. So the limit depends on the
  footers' size and storage; the cause is unchanged.
- **Cost:** None.
- **Test:** `LargeTableTest.firstQueryOfAnInferredTableIsPlannedFromASampleOfFooters` is expected to fail.
