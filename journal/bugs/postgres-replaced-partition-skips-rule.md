# A PostgreSQL partition that is replaced during planning bypassed the rule of its table

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** While a job dropped and created a partition of a denied table in one transaction every 50 ms, a user read its rows at the 4th and the 12th
  query. While a job swapped a table, 18 of 180 statements failed with `TABLE_NOT_FOUND` or listed the schema without it.
- **Cause:** A cast of a name to `regclass` gives the OID of the current catalog, while `pg_inherits` and `pg_class` are read with the transaction's snapshot.
  The new OID had no rows there, and so [no ancestors](postgres-partition-bypasses-rule.md).
- **Fix:** Planning takes the OID from the snapshot, and uses it in each catalog query. If the name has another one afterwards, it repeats the
  transaction, since the privileges of a dropped table are null. For the same reason, a listing keeps a table whose privilege is null.
- **Failed attempts:** None.
- **Cost:** Two more round trips for each table in planning; not timed.
- **Test:** `PostgresCatalogIT.aChildThatIsReplacedDuringPlanningKeepsItsAncestors`.
