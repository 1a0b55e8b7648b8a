# A write of nested rows in the column's own order was refused

**Found by** an independent tester of the planner.

**Symptom.** `UPDATE t SET item = coalesce(item, ROW(3, ROW(...)))` failed with `TYPE_MISMATCH` for the type `row(id, owner row(name, id))`.

**Cause.** The new check of displaced fields compared each coerced row with every row type of that size in the column, so the outer row was
displaced against the inner one.

**Fix.** A row that has exactly the names of one of the column's row types is compared only with those.

**Cost.** None.

**Test.** `CombinedRowsTest.nestedRowInTheColumnsOrderIsStored`.
