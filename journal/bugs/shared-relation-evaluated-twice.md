# A relation that had to be evaluated once was evaluated for each copy

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** A child row of a recursion had another `uuid()` than its parent, and a FULL JOIN lost a quarter of its right rows.
- **Cause:** A barrier relied on its copies getting equal physical plans. Join ordering and column selection looked through it.
- **Fix:** The barrier is replaced by a leaf, `SharedNode`. Its `SharedRelation` is optimized and translated once, and stage planning saves
  its `Materialize` node once, by ID. `SharedCorrelation` computes a correlated one for the whole domain, and saves the outer query if that
  cannot be copied. `RollupCascade`, a suspected case, now shares its finest aggregate in the same way.
- **Cost:** The plan format is version 4. A plan may have 200,000 operators, with a shared relation counted for each reader. Not timed.
- **Test:** `TiedRowsFuzzTest`, `shared-relations.test`, `CopiedPlanTest.levelsOfARollupReadOneResultOfAnOrderDependentAggregate`.
