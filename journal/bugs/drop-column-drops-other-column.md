# DROP COLUMN dropped a column with a similar name

**Found by** an independent tester of writes to shared tables.

**Symptom.** Of the columns `sira` and `sıra`, dropping the second dropped the first.

**Cause.** `TableAlterations.findChild` used `equalsIgnoreCase`, which also folds the dotless i, the final sigma and the micro sign. All other
code compares names in lower case. The name mapping of imported files had the same mistake.

**Fix.** Both compare in lower case, and the mapping prefers an exact match. Nothing was tried first, and it has no cost.

**Test.** `SchemaHistoryTest.mapsNamesThatDifferOnlyInADotlessI`.
