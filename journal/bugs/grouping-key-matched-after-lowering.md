# A lowered expression matched the wrong group key

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** `GROUP BY CAST(region AS varchar), ROLLUP (region)` returned the region in its subtotal row.
- **Cause:** Keys were matched after lowering, where a cast can vanish, and a coercion or a part of BETWEEN can equal another key.
- **Fix:** With grouping sets, `WrittenExpressions` records which expressions the query wrote. The others use their operands' keys, and an
  operator that changes nothing keeps an identity cast until the keys are matched.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `rewrites.test`.
