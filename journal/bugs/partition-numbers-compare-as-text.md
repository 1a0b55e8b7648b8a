# A partition key of fractions was ordered as text

- **Found by:** An independent tester of the file connectors.
- **Symptom:** `max(k)` was `9.0` for the directories `k=9.0`, `k=10.0` and `k=12.0`, which DuckDB writes for a pandas column with a missing value.
- **Cause:** A key that is no `bigint` or `date` is `varchar`, and only the columns in text files had order errors.
- **Fix:** An undeclared key of a Parquet, ORC, CSV or JSON table has an order error if `PartitionOrder` finds that its numbers sort differently as text, or
  that it has a local notation. A Hive table declares its keys.
- **Rejected:** The type `double` would change the results and conditions of existing queries. Refusing each key with a marker would refuse
  `dt >= '2024-01-01'` beside `dt=unknown`.
- **Cost:** Such a key needs a declaration or a conversion to be ordered or copied. Each distinct value of a `varchar` key is classified once for each
  listing; that was not timed.
- **Test:** `PartitionOrderTest`.
