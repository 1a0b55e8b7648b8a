# The key of an outer join failed for a row that its ON clause excludes

- **Found by:** An independent tester of the planner.
- **Symptom:** `LEFT JOIN o ON e.kind = 'order' AND CAST(e.reference AS bigint) = o.id` failed for other kinds.
- **Cause:** A condition on the preserved side cannot move below the join, and the key was computed for every row.
- **Fix:** `JoinTranslator` computes such a key only where the conditions on its side hold.
- **Cost:** Those conditions run twice, and the excluded rows share the null key. Not timed.
- **Test:** `GuardedExpressionTest.keyOfAnOuterJoinIsComputedAfterItsGuard`.
