# INSERT stored an infinity for a large double

- **Found by:** An independent tester of release 0.2.0.
- **Symptom:** `1e300` in a `real` column became Infinity.
- **Cause:** An assignment was a plain CAST, which does not check this range.
- **Fix:** `StoredValues` fails if a finite value becomes infinite, at any level, in INSERT, UPDATE and MERGE.
- **Cost:** A check of each value that is narrowed to `real`. Not timed.
- **Test:** `writes/6-stored-types.test`.
