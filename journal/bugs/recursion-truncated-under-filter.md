# A filter removed the depth check of a recursion

- **Found by:** An independent tester of the planner, on real clusters of 0.2.0.
- **Symptom:** A calendar of January with a WHERE clause returned 9 of 23 rows as a success.
- **Cause:** The check was a union branch of NULL literals. The reader's condition was folded to false for them, which removed the branch.
- **Fix:** Each column of that branch repeats the check, so no condition on it is constant. Keeping every subtree that can fail was
  rejected: `WHERE false` must not run a view.
- **Cost:** Not timed.
- **Test:** `shared-relations.test`.
