# An aggregate over a pushed aggregate returns its key

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** `SELECT n, count(*) FROM (SELECT count(*) n FROM orders GROUP BY customer_id) GROUP BY n` returned `n` twice.
- **Cause:** A pushed call was named by its function and position, so the outer call and the inner one, which was its key, were equal columns.
- **Fix:** The name also has the number of the table's pushdowns. `LogicalPlanChecker` rejects a scan with equal columns after every pass.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `PostgresCatalogIT.nestedAggregationsHaveTheSameResult` compares 40 seeded nestings with unpushed plans.
