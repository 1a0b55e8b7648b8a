# ALL ROWS PER MATCH replaced the value of a partition column

**Found by** an independent tester of the functions.

**Symptom.** Two rows with one instant in two time zones both came out in the first zone.

**Cause.** The output took the group key of the partition.

**Fix.** For a type whose equal values can differ, `PatternAnalyzer` reads the value of the current row.

**Cost.** One more column is collected for such a key.

**Test.** `function-edge-cases.test` in `SqlScriptTest`, with Trino's answer.
