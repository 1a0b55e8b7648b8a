# A join on a cast key became quadratic beside a small third table

**Found by** an independent tester of the planner.

**Symptom.** `a JOIN b ON a.id = CAST(b.code AS bigint) JOIN r ON r.g = a.g AND r.d = b.d` exceeded 10 s on 200,000 rows.

**Cause.** A key that can fail [waits for the joins that may drop its rows](failing-join-key-before-other-joins.md), so `b` was joined to
`r` first. The join with `a` then had the key `g`, with 7 values, and the cast became its filter.

**Fix.** `JoinGraph.findGuardVertices` does not wait for tables that also have a key to the other side. The query takes 0.2 s again.

An independent tester of the core then found that one such table disabled all other guards of the key. Now only that table is left out
(`joinKeyIsComputedAfterTheOtherJoins`).

**Cost.** Such a table does not guard the key, as in release 0.2.0. A composite key of a cast and a plain column is still hashed on the
plain column alone.

**Test.** `GuardedExpressionTest.failingJoinKeyStaysAKeyBesideATableThatMatchesBothSides`.
