# The server compiles the scan of a wide PostgreSQL table for minutes

- **Found by:** An independent tester of the fixes for PostgreSQL.
- **Symptom:** `SELECT *` of 600 text columns and 2,000 rows had no result after 180 s, and its backends ignored a cancel. It took 4.2 s before.
- **Cause:** The server estimates 1,000 [filler rows](postgres-growing-rows-fail-scan.md) for each row, which exceeds `jit_optimize_above_cost` even for a
  small table.
- **Fix:** Each transaction turns `jit` off.
- **Failed attempts:** Turning it off only for the catalog checks left the scans compiled.
- **Cost:** A large pushed aggregation loses the server's compilation. Not timed.
- **Test:** `PostgresCatalogIT.readsTheMostTextColumnsWithoutCompilingTheQuery`.
