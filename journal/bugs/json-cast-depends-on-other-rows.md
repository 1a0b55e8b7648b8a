# A cast of parsed JSON depended on other rows

**Found by** an independent tester of the functions.

**Symptom.** `CAST(json_parse(body) AS map(varchar, varchar))` gave `1.5E1` for a number, or `15` if another row of the batch had a
duplicate key.

**Cause.** The cast reads the text directly, as in Trino. After any error it repeated the whole batch on normalized text, which has other
numbers and another order. Sharing the call of `json_parse` with another expression had the same effect.

**Fix.** Only a failing row is repeated, and the call is not shared. The test then showed two more paths: the constant folding of the planner,
and that of the expression compiler, evaluated `json_parse` alone. All three rewrites now go through `FromJsonCast.rewriteOperands`.

**Cost.** A batch with a failing row is cast row by row.

**Test.** `function-edge-cases.test` in `SqlScriptTest`.
