# A `LIMIT` over a union with an empty first branch repeated rows

- **Found by:** An independent tester of the planner.
- **Symptom:** A query with 2,400 rows returned 2,800, and an `INSERT` committed them. With another empty branch it failed with `NoSuchElementException`.
- **Cause:** Stage planning omits the branches that a saved stage shows to be empty. A limit then read the first splits of the remaining branch, but
  recorded them as read in the union's leftmost leaf, so the next round read them again.
- **Fix:** Both use one list of the remaining branches. The limit also verifies that the scan it advances has the splits that it read.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `EmptyBranchFuzzTest`, in which 8 of 90 cases failed.
