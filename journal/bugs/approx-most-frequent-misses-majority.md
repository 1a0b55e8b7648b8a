# approx_most_frequent missed a value with 80% of the rows

**Found by** an independent tester of the functions.

**Symptom.** With ten values of 20,000 rows followed by one of 800,000, and a capacity of 10, the last value was absent.

**Cause.** Each reduction kept the greatest counts and forgot the others, so a new value restarted from zero every 256 KB.

**Fix.** Each key has a Misra-Gries weight that decides which keys stay, beside the count that is reported. A count is at most rows /
(capacity + 1) too low, also after merges, and exact while the values fit. Reporting the weight itself was rejected, since it is lower than
the count for keys that were never dropped.

**Cost.** The state has one more field, so the format `aggregate-state` changed.

**Test.** `function-edge-cases.test` in `SqlScriptTest`.
