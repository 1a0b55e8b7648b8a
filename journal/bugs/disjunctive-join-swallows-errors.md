# A join on an OR of equalities drops the rows whose key fails

- **Found by:** A tester of [deferred errors](../deferred-errors.md).
- **Symptom:** `ON CAST(a.text AS bigint) = b.id OR ...` returned a result without the invalid rows, and `NOT EXISTS` kept them, as in 0.3.0.
  A fuzzer found it by requiring that a result does not depend on the value that replaces a failing expression.
- **Cause:** `AlternativeKeys` turned the errors of a key into nulls, so those rows never reached the filter.
- **Fix:** Each key that can fail adds an alternative, which pairs its failing rows by the other keys and by the guards of each side.
- **Cost:** Three such joins of `orders` and `customer` at scale 1 take 130, 89 and 185 ms, against 89, 52 and 133 ms in 0.3.0 (best of 4).
  Failing rows that only an inequality between both sides guards are compared with every row.
- **Test:** `GuardedExpressionTest.failingKeyInADisjunctionRaisesItsErrorUnlessItIsGuarded`.
