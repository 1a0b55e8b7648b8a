# Labels such as Market 01 were refused as dates

- **Found by:** An independent tester of the file connectors. 0.4.0 did not show it.
- **Symptom:** `ORDER BY` and `CREATE TABLE AS` failed with `TYPE_MISMATCH` for a CSV column of `Market 01`, `Decile 10` or `Junction 12`.
- **Cause:** `LocalNotations` took every word of up to nine letters that starts like a month for that month.
- **Fix:** It lists the names of the months.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `TextOrderTest.ordersOrdinaryText`.
