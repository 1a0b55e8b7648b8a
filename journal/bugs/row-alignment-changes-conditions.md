# A write found other rows than the same SELECT

- **Found by:** An independent tester of the SQL fixes. No release had it.
- **Symptom:** `DELETE ... WHERE id NOT IN (SELECT id FROM s WHERE coalesce(p, ROW(0, 0)) = ROW(20, 10))` deleted rows that its condition keeps.
- **Cause:** The first fix of multi-row-insert-swaps-row-fields gave every combined row of a write the field order of the target table,
  also in conditions, subscripts and set operations, which are positional.
- **Fix:** That reordering is undone, so a query is analyzed alike in every statement. `FieldOrderChecker` then follows each assigned value
  back to its sources, and fails if an implicit coercion has displaced a named field.
- **Cost:** Such a write fails, and needs its fields reordered or a cast.
- **Tests:** `CombinedRowsTest.insertStoresTheRowsOfItsQuery` and `deleteMatchesTheRowsOfItsQuery`.
