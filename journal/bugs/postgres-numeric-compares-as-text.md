# A PostgreSQL `numeric` without a precision was compared as text

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** Of 9.5, 1200, 85 and 9.50, `max` gave 9.50 and `count(DISTINCT ...)` 4, under default settings. Every `sum` or `avg` in a view of
  the database has that type. 0.4.0 does the same.
- **Cause:** An unsupported type is read as `varchar`, and only the tables of CSV and JSON files told the planner that such text has the wrong order.
- **Fix:** `PostgresTable.getOrderErrors` names the unsupported columns whose `typcategory` is a number, a time or an interval, so ordering or copying
  them fails with `TYPE_MISMATCH`. Addresses, ranges and enums keep the documented order of their text.
- **Equality** compared the text until [the type `number`](../number-type.md). Three ways were weighed, and none was built. Refusing groups and joins would refuse tables whose integer keys
  are `numeric`, which are right today. Removing trailing zeros would make `amount = '9.50'` silently match nothing. A default of `decimal(38, s)` would change
  the type under stored views, and no one scale holds both an `avg` and a key of 38 digits. It needs a number type of unlimited precision.
- **Cost:** Statements that ordered or copied such a column now fail; the changelog has the upgrade step. Planning sends no further request.
- **Stored views:** A second tester found that a materialized view of 0.4.0 over such a column keeps its stored text, like any earlier copy, and that its
  refresh now fails. The upgrade step names `CREATE OR REPLACE`.
- **Test:** `PostgresCatalogIT.refusesToOrderQuantitiesThatAreReadAsText` and `refusesToCopyQuantitiesAsText`.
  `groupsEqualNumbersOfDifferentScales` covers equality.
