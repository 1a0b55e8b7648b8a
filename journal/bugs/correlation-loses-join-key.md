# A correlated sub-query turned the outer join into a cross product

- **Found by:** An independent tester of the SQL fixes. No release had it.
- **Symptom:** A join on `a.id = CAST(b.code AS bigint)` did not finish if a sub-query read columns of both sides.
- **Cause:** `ConjunctSequence` and `DomainBuilder` replaced each condition that can fail by a copy under TRY, which is no equality.
- **Fix:** Both leave a condition unchanged if it can be a join key.
- **Cost:** As in 0.2.0, such an equality can fail for a row that a join or a sub-query drops. That is a known issue, with the test
  `equalityInTheDomainOfACorrelationIsNotEvaluatedForDroppedRows`.
- **Not changed:** The copy of a condition that constant folding makes safe stays in the plan, and lowers its scan's row estimate.
- **Test:** `GuardedExpressionTest.joinKeyThatCanFailIsAHashKeyInTheDomainOfACorrelation`.
- **Later:** [Deferred errors](../deferred-errors.md) fixed what this entry leaves open, and its expected failures pass.
