# A scan error shows whether a hidden PostgreSQL row matches a user's condition

- **Found by:** An independent tester of the access rules.
- **Symptom:** A hidden row had the date `infinity`. Twenty queries that failed or succeeded gave its salary exactly.
- **Cause:** The user's conditions were pushed to PostgreSQL while the rule's stayed in the engine, and the scan fails for a value that it cannot
  convert.
- **Fix:** The conditions inside a barrier are offered to such a table before the user's enter. If the table then drops all hidden rows, the barrier
  is removed. Otherwise the table gets no further condition.
- **Failed attempts:** None was run. A barrier that admits nothing was rejected, since a view that joins a large Iceberg table with PostgreSQL would
  lose its pruning.
- **Second fix:** An unreadable value in a hidden row still failed every query of its column. Below a barrier, the scan now returns NULL and a flag for it, and
  `ScanErrorDeferral` raises the error above the barrier. A value that the rule itself compares in the engine still fails, since it decides whether its row is hidden.
- **Third fix:** The flag did not pass through a union. An independent tester found that for a filter above one, which now gets a barrier in each branch.
  Below a join, the union gets a column for the flag.
- **Cost:** Below a rule that is not pushed down, a lookup reads the whole table, and its dates, times, decimals, arrays and JSON values are decoded twice.
- **Test:** `PostgresCatalogIT.aFailureDoesNotShowWhetherAHiddenRowMatches`. Also `anUnreadableValueOfAHiddenRowFailsNoQuery` and
  `anUnreadableValueOfAVisibleRowFailsTheQuery`, and `anUnreadableValueOfARowThatAJoinHidesAboveAUnionFailsNoQuery`.
